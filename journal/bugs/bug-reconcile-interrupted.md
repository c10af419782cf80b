# `reconcile` passed an interrupted replay

Found by a model that tested rehearsals and payments.

## How it showed

267 of 1,000 payments were made, and `reconcile` found no difference.

## Cause

The results file lacked the rows that were never planned, and did not say how many there should be.

## Fix

Each row of a trace has `scheduled_rows`. With fewer rows, or none, `reconcile` exits 3. A count in every row also survives SIGKILL and a full disk, which writing
the remaining rows at an interruption would not.

## Cost

One more column. Older files lack it, and [need their trace](bug-incomplete-release-2-results.md).

## Test

`TestReconcileNamesTheRowsThatAnInterruptionLeftOut` in `internal/load/replay`.
`TestReconcileExitsUncheckedIfResultsLackARow` was [added later](../regression-tests.md).
