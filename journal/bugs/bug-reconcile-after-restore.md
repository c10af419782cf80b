# `reconcile` called paid rows absent after a restore

Found by a model that tested rehearsals on real processes.

**Symptom.** After a rollback and a resume, it reported all 1,000 paid rows as absent.

**Cause.** The results had the start height of the dropped chain, and only later blocks were read.

**Fix.** A resume writes its start on the current chain, with a position. For a file whose position is not proven, `reconcile` finds the first row by its nonces. `explain --results` had shown a dropped row in the new block of its height, and now says that the answer was dropped. See [replay-start.md](../replay-start.md).

**Cost.** One more column, filled in one line. An unproven file costs one look-up for each row. That includes a file of release 4 on any chain that was ever recovered or restored.

**Test.** `TestReconcileFindsTheRowsOfAResultsFileFromAReplacedChain`, `TestLostDaysArePaidOnceOnAReplacedChain`.
