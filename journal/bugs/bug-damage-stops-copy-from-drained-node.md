# One damaged block stopped the copy from a drained node

Found by a model that tested the operator's tools.

**Symptom.** Only a drained disk held the old blocks, and one byte of it was flipped. `up` exited 0, and transfers in the intact blocks below were answered `pruned`. A second `up` copied them, unless the damaged block was the highest missing one.

**Cause.** The copy made one pass, which ended at the first block that the source lacked. A failed read of the highest block counted as an empty history.

**Fix.** While the archive node is stopped, the copy repeats below each such block, with the same proof by epochs. After a failed read, the source's store is opened, which salvages the intact blocks of the segment. If that fails too, `up` names the node and the cause.

**Cost.** One more task in the agent. The damaged segment moves to the drained node's `quarantine/`.

**Test.** `TestUpArchivesEveryIntactBlockOfADamagedDrainedDisk`.
