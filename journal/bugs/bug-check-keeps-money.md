# An interrupted check left money in another account

Found by a model that tested imports and rehearsals.

## How it showed

After a restart, a stall or Ctrl-C during `check`, up to a customer's whole balance stayed with a neighbor, and the next `check` passed.

## Cause

The refund used the check's own requests, which do nothing after its first error. A retry took the moved balances as its baseline.

## Fix

Each transfer that can move money is recorded beside the lease before it is sent, and forgotten once its check has refunded it. At the end, or when
the next command takes over the lease, the recorded transfers are looked up and their net amount is paid back. Restoring remembered balances was
rejected, since it would also undo a real payment made in between.

## Cost

Two synced writes of a small file for most checks. A command of another directory does not see the record. If the receiver has spent the money, the
next command names the debt and the file.

## Test

`TestInterruptedCheckIsRefundedByCloseOrByNextCommand`.
