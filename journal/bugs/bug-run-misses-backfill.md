# A rehearsal passed archives that do not backfill

Found by the model that planted bugs for [the release verdicts](../release-verdicts.md).

## How it showed

A candidate whose archives stop after 64 MiB, like other nodes, passed the rolling upgrade. One whose archives never backfill passed any scenario without `wait_for: history`.

## Cause

The example's chain had about 5 MB, and no general check looked at an archive's gaps.

## Fix

The example starts from 900,000 transfers. Every run ends by waiting for the archives to fetch what another archive stores, and fails after a minute without progress.

## Cost

The rolling upgrade takes about 2 minutes, and up to 100 MiB of disk for each node. A run that ends during a backfill waits for it.

## Test

`TestArchiveMustFinishItsBackfill` in `internal/verify/scenario`.
`TestRunWaitsForAnArchiveThatDoesNotBackfill` was [added later](../regression-tests.md).
