# A trace that was overwritten during its replay passed

Found by a model that tested the clients and connectors.

## How it showed

After `cp` replaced the trace with a shorter one, 4,094 of 20,000 rows were paid, and `replay` and `reconcile` exited 0. With a longer one, rows that
were never validated were paid.

## Cause

The second pass over the file checked only the row count's upper bound and the accounts.

## Fix

After every read, in every pass over a trace, an export or a balances file, the file's identity, size and modification time must be those of the first
read.

## Cost

One `fstat` for each buffer. A `touch` also ends the replay.

## Test

`TestTraceThatIsOverwrittenWhileItIsReadFails`.
