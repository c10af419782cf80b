# `recover` dropped an accepted block that a drained node had locked

Suspected by the model that fixed [bug-spare-displaced.md](bug-spare-displaced.md), and confirmed in a package test. It was not shown on running nodes.

**Symptom.** A block is accepted once a quorum has locked it, and a locker may stop before it hears of that. If the other disks were lost, and that locker's disk was a
drained node's or an unlisted copy, `recover` read the block and still began the new epoch at its height. Its transfers were gone, although clients had been told `accepted`.

**Cause.** Such disks contributed only their accepted blocks to the plan.

**Fix.** Their locks and votes count like a survivor's: the highest ballot wins, and the block is verified. They stay out of the new roster and of the count of intact disks.

**Cost.** None.

**Test.** `TestUndecidedBlockOfADrainedNodeIsKept` in `internal/operator/recovery`.
