# A drain of all holders of a block waits for an archive node (open)

Found by a model that tested the fixes of the operator's tools.

**Symptom.** While the only archive node is down, one `drain` of the three holders of a block does not end. They stay marked as draining, so a later drain of one of them waits too. Nothing is lost.

**Cause.** A node has its blocks copied once it is told to leave. The command tells it only after a node that stays holds them, and three copies give no node a reason to make a fourth.

**Not fixed.** Two fixes were considered, and neither was tried. Telling the nodes at once loses the blocks of those that run release 2, which leave without a copy. Promoting a node leaves an archive node that nobody asked for. The command now names the remedy: start an archive node, or add one.

**Related, and intended.** In such an outage the only upgraded node cannot be drained either, because a node of release 2 may prune its copy at any time (`TestNodesWithoutAPrunerCountAsNoCopy`).

**Test.** `TestDrainOfAllHoldersStartsACopyInAnArchiveOutage`, an expected failure.
