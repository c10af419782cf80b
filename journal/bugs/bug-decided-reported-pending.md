# A 503 reported a decided transfer as `pending`

Found by the project's promise check, which was then changed to allow it.

**How it showed.** A node that had answered `accepted` got the transfer again just after a pause, and answered 503 with the result
`pending`.

**Cause.** When a node has to catch up, it ends all waits as "may still take effect". That included submissions whose nonce was settled, and
which only waited for their look-up.

**Fix.** Such a submission has no effect, so it is `refused` with `unavailable`, as after any failed look-up. It no longer ends a stream.
The exemption in `check_decided_transfers_are_known` is gone.

**Cost.** None.

**Tests.** `TestDecidedTransferIsNotPendingWhenItsLookupIsAbandoned`.
