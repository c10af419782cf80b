# An archive node served the history of another chain

Found by a model that tested backups and restores.

**Symptom.** An archive node's `history/` was restored from a backup of an earlier network, which ended below the node's snapshot. The node was `serving` without a warning, and it and the peers that asked it gave other block IDs than a second archive node. Release 2 does the same.

**Cause.** Only writes checked that blocks link. Nothing linked the files found at a start to the snapshot. The backfill met the contradiction, logged it as a pause, and kept the foreign side.

**Fix.** A segment moves to `quarantine/`, with an error in the log and a warning in the status, if it descends from another genesis. The check runs before each engine starts. A gap or a read error is no evidence.

**Undone.** The first fix also quarantined segments that ended in another block than the snapshot's ancestor, which exposed an abandoned run of the same network, and copied proven ancestors back. But the segment with the fork may hold the only copy of the valid blocks below it, and those [became `pruned`](bug-pruned-before-restore-from-quarantine.md). It also [restored abandoned blocks](bug-old-snapshot-restores-abandoned-blocks.md) and [missed those of release 1](bug-abandoned-release-1-history.md).

**Rejected.** Marking the node `diverged` takes a validator with a correct state out of the quorum, and its remedy deletes the history. Withholding all blocks below a gap would refuse valid history for as long as the gap lasts, which for lost blocks is forever.

**Still open.** Headers name no genesis, and nothing commits to older IDs but the parent link. So foreign blocks below a gap are served, as in release 2, unless they link to another network's block 1: `foreign-history-below-gap`.

**Cost.** One block read at each engine start, and two for each foreign segment; not measured.

**Tests.** `TestOnlyForeignSegmentsAreQuarantined`, `TestHistoryOfAnotherNetworkIsQuarantinedBeforeServing`, `TestArchiveKeepsTheOnlyCopyOfBlocksBelowAnAbandonedFork`, and the expected failures `TestAbandonedBlocksBelowAGapAreNotServed` and `TestBackfillReplacesAbandonedBlocks`.
