# A repeated `recover` did not copy a drained node's blocks

Found by a model that tested the operator's tools, on real processes.

**Symptom.** `recover` was interrupted while it started the nodes. The next one found nothing to recover, and old transfers were answered `pruned` until `up` ran.

**Cause.** A quorum serves before the [copy](bug-drained-history-not-copied.md), and a serving quorum ended `recover` at once.

**Fix.** `network.json` records the last step until an `up` or a `recover` has completed it, and `recover` repeats it.

**Test.** `TestInterruptedRecoveryStillArchivesTheBlocksOfADrainedNode`.
