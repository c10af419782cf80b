# Only the validators that lagged obeyed a notice

Found by a model in the data of a rolling restart on the small network at 35,000 transfers/s. 76 validators listed a demotion of the proposer, which proposed for 160 more blocks.
The transfers of the next second took up to 6.8 s. That this split delayed them is inferred from the code.

**Cause.** A validator ignores a notice that its tip has outdated by three blocks. That was checked only on arrival. With a slow relay, the backup and some collectors fenced the proposer for 1 s, and the rest did not.
Those collectors sent their transfers to the backup, which took itself for the proposer, and so neither passed them on nor could propose.

**Fix.** The same check also ends a fence. So a notice's effect no longer depends on whether it came before or after the blocks.

**Cost.** None measured. A backup whose notice was outdated may send the next one sooner.

**Test.** `TestNoticeHasTheSameEffectBeforeAndAfterTheBlocksThatOutdateIt`.
