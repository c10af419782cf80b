# Nodes of the previous release counted as copies

Found by a model that tested the fix for [archive outages](bug-archive-outage.md).

**Symptom.** With the archive down in the middle of a rollout, blocks were lost although four nodes ran the new release.

**Cause.** The pruner took any summary that listed a block as a copy. The previous release deletes whatever exceeds its retention, so those copies were gone seconds later.

**Fix.** A summary says whether its node prunes only on evidence. Only such nodes and archives count as holders, or as members with room.

**Cost.** An optional field, `requires_copies`. While the archive is down and at most three nodes are upgraded, each of them keeps every new block.

**Test.** `TestNodesWithoutAPrunerCountAsNoCopy`.
