# An archive node copied abandoned blocks back from its quarantine

Found by a model that tested the [quarantine of foreign history](bug-foreign-history-served.md).

**Symptom.** An archive node that a restore of the whole network had missed took a snapshot from its peers, and served its abandoned blocks. It quarantined them once the gap closed, but copied them back when the backfill failed.

**Cause.** `selectAncestors` took every stored snapshot as proof, including those of the abandoned chain.

**Attempt.** Trusting only the newest snapshot ended the copying. It was removed with the quarantine of abandoned runs, which [withheld valid blocks](bug-pruned-before-restore-from-quarantine.md).

**Still open.** The node serves the abandoned blocks: `foreign-history-below-gap`.

**Test.** The expected failure `TestAbandonedDataDirectoryIsNotServedAfterAStateSync`.
