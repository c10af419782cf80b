# A trace with a global nonce column was never fully paid

Found by a model that tested imports and rehearsals.

## How it showed

1,230 of 34,000 rows stayed pending, and later commands on their accounts were refused.

## Cause

The replay shifted each sender's nonces by one offset, so every row opened a gap that nothing closed, until the account's window was full.

## Fix

Each sender's distinct nonces become consecutive ones [in the order of its rows](bug-ordered-replay-deadlock.md), which keeps conflicts and retries. The replay does this, and not the import,
so traces that exist already are paid too.

## Cost

A trace can no longer leave gaps on purpose without `--keep-nonces`. The replay keeps 24 to 100 bytes for each gap in the trace.

## Test

`TestSparseNoncesLeaveNoGapAndKeepTheirConflicts` and `TestNonceRanksMatchSortedList`. `TestNonceShiftRefusesOverflow` used the nonces 0 and 2^64-1,
which now fit, so it has the two cases that still overflow.
