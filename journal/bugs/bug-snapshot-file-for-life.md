# `add --snapshot` tied a node to its file

**Found by** a model that tested restores.

**Symptom.** After a wipe or a resync, the node exited at every start if the network's directory had moved, or if `recover` had dropped the file's block. It could not be drained either.

**Cause.** `node.json` kept the file's absolute path, and an empty node imports that file.

**Fix.** Any start by an operator after the first removes the setting, so the node downloads a snapshot. Until then the path follows the host's directory.
An agent's automatic restart keeps it, or a node would pass over a wrong file before `add` had reported it.

**Cost.** None.

**Test.** `TestOnlyTheFirstStartUsesTheSnapshotFile`.
