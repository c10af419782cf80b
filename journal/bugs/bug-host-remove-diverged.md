# `host remove` deleted a diverged chain

Found by a model that tested the fixes of the operator's tools.

**Symptom.** Without `--force`, it deleted a node that held the only copy of transfers that a recovery had dropped.

**Cause.** The checks compared heights, and the others had other blocks at those heights. The failing drain had hidden that until [diverged nodes could be drained](bug-drain-empty-host.md).

**Fix.** A host refuses every unforced deletion of a node with a stored divergence. `host remove` and `churn` also compare each drained node's last block with a serving node's, as a resync does.

**Cost.** They read the log of each node that they delete.

**Tests.** `TestUnforcedHostRemovalKeepsADivergedChain` covers the check on the host.
