# An archive with a gap among release 1's blocks could not be drained

Found by a model that tested upgrades and the operator's tools.

**Symptom.** An outage under release 1 had left the only archive node with a gap. After the upgrade its successor copied no version-1 block, so its drain never ended.

**Cause.** A backfill stored such a block only after a replay from the genesis had proven its outcomes, and the replay ends at the gap.

**Fix.** If no peer offers the replay's next block, an archive node stores the blocks that it cannot prove. Hashes still link them to its chain. Their outcomes count as checked
only where the source had proven them, from a version-1 snapshot that has since been deleted. The others get 503, as on the source, until a replay can reach them.

**Cost.** For those blocks the node relies on a peer's proof. It may execute the blocks below the gap up to three times.

**Tests.** `TestArchiveCopiesTheVersion1BlocksOfAnArchiveWithAGap`, `TestBackfillServesNoVersion1OutcomeThatNoNodeHasProven`.
