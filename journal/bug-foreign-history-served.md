# An archive node served the history of another chain

Found by a model that tested backups and restores.

**Symptom.** An archive node's `history/` was restored from a backup of an earlier network, which ended below the node's snapshot. The node was `serving` without a warning, and it and the peers that asked it gave other block IDs than a second archive node. Release 2 does the same.

**Cause.** Only writes checked that blocks link. Nothing linked the files found at a start to the snapshot. The backfill met the contradiction, logged it as a pause, and kept the foreign side.

**Fix.** A segment moves to `quarantine/`, with an error in the log and a warning in the status, once block IDs prove it foreign:

- Before each engine starts: segments that descend from another genesis, and those that end in another block than the snapshot's ancestor at that height. That covers single files that adjoin or overlap the node's own.
- When a backfill or a copy closes a gap: the second check again, which exposes an abandoned run of the same network.

A gap or a read error is no evidence. The segment that contains the fork may hold the only copy of the blocks below it, so an archive node whose backfill fails copies proven ancestors back from `quarantine/`, as `recover` does.

**Rejected.** Marking the node `diverged` takes a validator with a correct state out of the quorum, and its remedy deletes the history. Withholding all blocks below a gap would refuse valid history for as long as the gap lasts, which for lost blocks is forever.

**Still open.** Headers name no genesis, and nothing commits to older IDs but the parent link. So foreign blocks below a gap are served until it closes, unless they link to another network's block 1: `foreign-history-below-gap`.

**Cost.** Two block reads for each segment of up to 32 MiB, at each engine start and each closed gap; not measured. An archive node reads the history files in `quarantine/` once for each set of gaps that it fails to fill.

**Tests.** `TestOnlyForeignSegmentsAreQuarantined`, `TestHistoryOfAnotherNetworkIsQuarantinedBeforeServing`, `TestArchiveKeepsTheOnlyCopyOfBlocksBelowAnAbandonedFork`, and the expected failure `TestAbandonedBlocksBelowAGapAreNotServed`.
