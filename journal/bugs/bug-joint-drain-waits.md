# A drain of all holders of a block waited for an archive node

Found by a model that tested the fixes of the operator's tools.

**Symptom.** While the only archive node was down, one `drain` of the three holders of a block did not end. Nothing was lost.

**Cause.** A node has its blocks copied once it is told to leave. The command told it only after a node that stays held them, and three copies give no node a reason to make a fourth.

**Fix.** In an archive outage, `drain` and `host remove` drain such holders one at a time, until the remaining ones can leave together. Each stage passes the usual checks.
The first version missed an outage that began during the drain, and, as another testing model found, an archive node that was cut off but answered its API. Now any archive node that does not serve counts, and a waiting drain changes to stages.

**Rejected.** Telling the nodes at once loses the blocks of those that run release 2, which leave without a copy. Promoting a node leaves an archive node that nobody asked for.

**Cost.** A drain of several nodes reads the inventory once more.

**Still open.** In such an outage the only upgraded node cannot be drained either, because a node of release 2 may prune its copy at any time (`TestNodesWithoutAPrunerCountAsNoCopy`). Only an archive node of that release keeps it. The expected failure is `TestOnlyUpgradedNodeLeavesInAnArchiveOutage`.

**Test.** `TestDrainOfAllHoldersStartsACopyInAnArchiveOutage`.
