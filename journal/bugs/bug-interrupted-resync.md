# An interrupted resync could not be repeated

**Found by** a tester (a model), who killed `restart --resync` between its first label and the node's record. The same command and `up` then refused the directory, as one of an instance that nobody knew.

**Cause.** `replaceInstance` drew the new instance in memory, and recorded it only after it had written all four labels.

**Fix.** The record gets `next_instance` first, and a label with it counts as the node's own. A repeated wipe or resync reuses it. A start, and any task on the stopped disk, first finishes the labels.
An interrupted `up --adopt` needs none of this, since it accepts any instance when it is repeated.

**Test.** `TestInterruptedResyncCanBeRepeatedOrFinishedByAStart` interrupts each rename in turn.
