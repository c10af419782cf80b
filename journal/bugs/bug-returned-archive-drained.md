# An unforced drain gave up an archive node that had returned

Found by a model that tested the fixes of the operator's tools.

**Symptom.** An archive node returned after `host remove --force`, and archived new blocks. In its next outage, `drain NAME` exited 0, and look-ups of those blocks said `pruned` although its disk was intact. The command also printed the name twice.

**Cause.** `drain` skipped the check of the history and the hand-over of the role for every name that the directory had once retired.

**Fix.** Every archive node that a serving node still knows is checked. Exempting only a removal while no node answered would not do: the node can return after that too.

**Cost.** After a removal while no node answered, `drain NAME` refuses if the archive node held the only copy of a block. Its message names the remedy: `attach --hosts` in a new directory, and `host remove --force` there.

**Test.** `TestDrainRefusesAnArchiveThatIsRegisteredDespiteAStoredRetirement`.
