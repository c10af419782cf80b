# A second `recover` counted the blocks that the first had dropped

Found by a model that tested the verdicts on real processes.

**Symptom.** After a lossy recovery, one that kept every block logged about 250 dropped blocks. An `audit --follow` that began between them failed P1.

**Cause.** The count compared the new epoch's height with the directory's answered height, which still belonged to the earlier epoch. Only a later read lowers it.

**Fix.** `recover` notes in `leases/height.json` how many of those blocks it has dropped, and the next one subtracts them.
We did not lower the height itself, because it keeps reads away from a stalled node of the old epoch.

**Cost.** One optional field, which release 2 ignores. A recovery from another directory needed [another fix](bug-dropped-blocks-of-another-recovery.md).

**Tests.** `TestSecondRecoveryCountsNoBlockThatTheFirstDropped`, `TestAnsweredHeightOmitsDroppedBlocksUntilAHigherAnswer`.
