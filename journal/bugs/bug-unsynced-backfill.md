# An archive's drain ended before its successor had synced the copy

Found by a model that tested the fleet commands.

**Symptom.** A power loss on the new archive's host, seconds after the old archive was removed, lost the oldest blocks.

**Cause.** `history_ranges` listed backfilled blocks at once, but they were synced only about every 2 MiB, and the log cannot replay them.

**Fix.** `BackfillFrom` syncs each batch. The status lists a backfilled height only after its sync, and summaries mark unsynced heights, which the pruner does not count.

**Cost.** One sync for each MiB of backfill, about twice as many as before.

**Test.** `TestSyncedRangesSurviveAPowerLoss`.
