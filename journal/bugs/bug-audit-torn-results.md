# A torn results file was a violation of P1

Found by a model that tested rehearsals and payments.

## How it showed

A full disk cut the last line inside `winner_id`, and the audit reported a wrong winner.

## Cause

Missing fields were read as empty.

## Fix

A last row without a line end must have every field. Otherwise the file is malformed, which is exit status 3.

## Cost

None.

## Test

`TestTornRowIsNeverMisread` in `internal/load/results` cuts a row at every byte.
