# `recover` left blocks behind on a drained archive node's disk

Found by a model that tested the operator's tools, on real processes.

**Symptom.** After `recover`, transfers were answered `pruned` although a drained archive node had them. With fewer surviving disks they were kept.

**Cause.** The merge took the longest chain first, and its snapshot skipped the blocks that a shorter one held. Nothing copied blocks from below the survivors' head.

**Fix.** The merge skips blocks only if no chain of the latest epoch continues the head. `up`, which ends a recovery, fills an archive node's gap from a drained archive node, as it does from a [superseded copy](bug-superseded-copy-history.md).

**Rejected.** Copying into a survivor while the network is stopped. That prolongs the outage, and the survivor's disk may not fit the history.

**Later.** Blocks [below a lost range](bug-drained-blocks-below-lost-range.md) needed another proof.

**Cost.** Such an `up` waits for the archive node's backfill, and restarts it.

**Tests.** `TestSnapshotOfALongerChainSkipsNoBlockOfAShorterOne` and `TestUpArchivesTheBlocksThatOnlyADrainedArchiveHolds`.
