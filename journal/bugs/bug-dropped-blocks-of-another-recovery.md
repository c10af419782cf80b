# `recover` counted the blocks that another directory's recovery had dropped

Left open by an [earlier fix](bug-dropped-blocks-counted-again.md). A model reproduced it on real processes, with a planted answered height.

**Symptom.** A recovery that kept every block logged dropped blocks, if another operator's recovery had dropped answers of this directory.

**Cause.** `leases/height.json` did not say to which epoch its height belonged.

**Fix.** It records the epoch that a serving node last reported. `recover` counts only up to the height that this epoch shares with the chain that it continues.
A status now has `epoch` even if that is 0, so that it differs from a status of release 2.

**Rejected.** Comparing the file's time with that of the epoch's first block, which needs two machines' clocks and a block that may be pruned.

**What is left.** Nodes of releases 1 and 2 report no epoch, so such blocks are still counted for answers that they gave. They were lost, but to the earlier recovery. This is the known issue `dropped-blocks-counted-twice`.

**Cost.** One optional field. A command repeats its probe before it records a height, if the last one is over 2 s old.

**Tests.** `TestRecoveryCountsNoBlockThatAnotherDirectorysRecoveryDropped`, `TestAnsweredHeightOmitsOnlyBlocksThatALaterEpochDropped`.
