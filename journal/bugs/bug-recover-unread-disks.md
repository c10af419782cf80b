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

**A stopped validator that was started by hand.** No agent knows where its disk is. `recover --yes` dropped its blocks, and did not even name it if it had joined after the survivors' last block.
Now no epoch starts until each such validator that any record names reports its chain, or is named with `--destroyed`. Scripts that recover without them must add that flag.

**Tests.** `TestRecoverKeepsTheBlocksOfAStoppedNodeStartedByHand`, `TestEveryUnreadValidatorStartedByHandMustBeDestroyed`, `TestChainOfADrainedNodeIsKept`, `TestRecoverKeepsTheBlocksOfANodeStartedByHandAndMovesToTheNamedRelease`.
