# `recover` dropped transfers that an intact disk held

**Found by** a model that tested restores.

**Symptom.** Twenty accepted transfers were on a node that had just been drained, or on a running validator that was started by hand.
`recover` continued from an older disk, did not mention that node, and the transfers got 404.

**Cause.** It read only present nodes that a host manages.

**Fix.** It reads drained nodes' disks too, and copies what continues the longest chain to a present node: blocks, or
snapshots and history if the distance is large. From a running validator the survivors copy by ordinary state sync, for which `recover` starts them.
It refuses while a running node that has not diverged is still ahead. The plan lists every member whose disk it did not read.

**Rejected.** Making the drained node the plan's source: a plan carries 256 blocks, and a drained node never starts, so no node might have been left to run the chain.

**Cost.** The time of the copy. The undecided blocks of a validator that was started by hand are not read, nor is its disk while it is stopped.

**Still open.** No agent knows where such a disk is, so `recover` cannot read it, and names the validator before it asks for confirmation. Starting that validator first keeps its blocks.
`TestRecoverKeepsTheBlocksOfAStoppedNodeStartedByHand` shows the loss as an expected failure.

**Tests.** `TestChainOfADrainedNodeIsKept`, `TestRecoverKeepsTheBlocksOfANodeStartedByHandAndMovesToTheNamedRelease`.
