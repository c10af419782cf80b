# Blocks below a fork were briefly reported as pruned

Found by a model that tested the [quarantine of foreign history](bug-foreign-history-served.md). That change caused it.

**Symptom.** An archive node answered 410 for about 0.15 s for a block that it then served again.

**Cause.** One call of `FillGaps` quarantined the segment with the fork, found no peer with the blocks below the fork, and declared them lost before the node had copied them back.

**Fix.** A call that misses heights which were stored when it began declares nothing lost. The next call decides, after the restore.

**Cost.** Such a loss is reported one backfill interval later, at most 30 s.

**Test.** `TestBlocksBelowAForkAreNotLostBeforeTheirRestore`.
