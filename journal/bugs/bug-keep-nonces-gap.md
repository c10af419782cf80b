# `--keep-nonces` took a nonce in a gap for used

Found by a model that tested rehearsals and payments.

## How it showed

After nonces 0 and 2, a row with nonce 1 was expected to be `used_nonce`. `--ordered` did not hold the payment that it funded, and `reconcile` accused the chain.

## Cause

The model took every nonce below `next_nonce` for used.

## Fix

The replay looks up those nonces before it plans.

## Cost

One request for each such row, 32 at a time. If no node can answer, as for pruned history while the archives are down, the replay sends nothing and says why.

## Test

`TestKeptNonceInAGapIsExpectedToBeAccepted` in `internal/load/replay`.
