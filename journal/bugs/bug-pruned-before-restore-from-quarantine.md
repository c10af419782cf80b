# Blocks below a fork were reported as pruned

Found by a model that tested the [quarantine of foreign history](bug-foreign-history-served.md). That change caused it.

**Symptom.** An archive node with the history of an abandoned run answered 410 for valid blocks below the fork. That lasted about 0.15 s, or forever if its peers had pruned the blocks just above the fork.

**Cause.** The node quarantined the whole segment with the fork, and declared its heights lost before it copied them back. Without the kept chain's blocks just above the fork, nothing proves which of them are valid.

**Fix.** Segments of an abandoned run are no longer quarantined. A first attempt delayed the declaration of the loss, which cured only the brief case.

**Cost.** Abandoned blocks are served, as in release 2: `foreign-history-below-gap`. Quarantining a segment only once its replacement is stored is untried.

**Test.** `TestBackfillKeepsTheOnlyCopyOfBlocksBelowAFork`.
