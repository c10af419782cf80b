# `unfunded` was too low

Found by a model that tested rehearsals and payments.

## How it showed

It was 0 with ten rows rejected for funds.

## Cause

Members of conflict groups were not counted.

## Fix

It counts a trace's rows by their reason.

## Cost

None.

## Test

`TestUnfundedCountsRowsWithARival` in `internal/load/replay`.
