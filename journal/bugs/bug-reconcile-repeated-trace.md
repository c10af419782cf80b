# `reconcile` failed a repeated `--keep-nonces` replay

Found by a model that tested clients and guards.

## How it showed

Every row was "expected used_nonce, but on the chain it is accepted".

## Cause

With no new row, the scan began at height 1, and found the first replay's acceptances.

## Fix

A decision from before a replay is no outcome of its `used_nonce` rows.

## Cost

None.

## Test

`TestReconcileAcceptsARepeatedTrace` in `internal/load/replay`.
