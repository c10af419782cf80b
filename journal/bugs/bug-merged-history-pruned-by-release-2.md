# A survivor on release 2 pruned the blocks that `recover` had copied to it

Suspected by a model that read the code, and reproduced by another on real processes.

**Symptom.** `recover` copied a drained node's blocks to a survivor that was far behind, which pruned them at its start. They were answered `pruned`.

**Cause.** The last step copies missing blocks to an archive node, but read only drained archive nodes. With such a donor the case passed.

**Fix.** It reads every drained node, archive nodes first.

**Rejected.** Promoting the survivor, which leaves an archive node that nobody asked for, and whose disk may be too small.

**Cost.** While blocks are missing, `up` makes a call for each drained node, and restarts the archive node for each that adds blocks.

**Test.** `TestUpArchivesTheBlocksOfAnyDrainedNodeThatIsOnTheChain`.
