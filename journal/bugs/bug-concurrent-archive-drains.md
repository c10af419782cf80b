# Concurrent drains left too few archive nodes

Found by a model that tested the operator's tools.

**Symptom.** Two drains of archive nodes at once left two archives in a network created with `--archive 3`.

**Cause.** Each chose a successor before it saw the other's, so both chose the same node, or one counted the other's leaver as staying.

**Fix.** After it has told its nodes to leave, a drain chooses again on a fresh inventory, until no successor is missing. The last drain to do so sees
all leavers.

**Rejected.** Choosing under the directory's lock would not cover two operators.

**Cost.** One more observation for each drain of an archive node. A drain that is killed between the two steps at first left one archive too few even when it was run again,
because the second run ignored leavers that had gone. It now counts them (`TestRepeatedDrainRestoresTheArchiveCount`).

**Tests.** `TestOverlappingDrainsKeepTheArchiveCount` in `internal/operator/cluster`.
