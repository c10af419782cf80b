# `reconcile` counted a day twice

Found by a model that tested rehearsals and payments.

## How it showed

Day 1 ended all pending in a stall, and was accepted later. Together with day 2, the correct balances were reported as differences.

## Cause

Files were ordered by their first answer. One without any came last, so the opening balances were day 2's, which already include day 1.

## Fix

The results have `start_height`. A file without it and without answers is ordered by the heights that the chain gives its rows.

## Cost

One more column.

## Test

`TestReconcileOrdersAReplayWithoutAnswers` in `internal/load/replay`.
