# An archive node copied abandoned blocks back from its quarantine

Found by a model that tested the [quarantine of foreign history](bug-foreign-history-served.md).

**Symptom.** An archive node that a restore of the whole network had missed took a snapshot from its peers, and served its abandoned blocks. It quarantined them once the gap closed, but copied them back when the backfill failed.

**Cause.** `selectAncestors` took every stored snapshot as proof, including those of the abandoned chain.

**Fix.** A running node trusts only its newest snapshot and its stored blocks.

**Cost.** Blocks that only an older snapshot proves stay in `quarantine/` until a `recover`.

**Still open.** The node serves the abandoned blocks until the gap above them closes: `foreign-history-below-gap`. By reading, `recover` can still copy them back. It keeps trusting every snapshot, because it would otherwise omit valid blocks below a damaged one.

**Tests.** `TestOlderSnapshotRestoresNoAbandonedBlocks`, and the expected failure `TestAbandonedDataDirectoryIsNotServedAfterAStateSync`.
