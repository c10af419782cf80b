# A killed `check` was refunded twice

Found by a model that tested payments and `check`.

**Symptom.** After a SIGKILL during a refund, the next command left two accounts of 1,000,000 with 2,000,000 and 0.

**Cause.** The refund entered the lease's pending transfers before [its refundable ones](bug-check-keeps-money.md). After a kill or a failed write between the two, it was resent, did not count as a refund, and was computed again.

**Fix.** It is recorded as refundable first, and resent only if both writes succeeded. Every other pending transfer of `check` has amount 0.

**Cost.** None.

**Test.** `TestRefundThatCouldNotBeRecordedIsPaidOnce`.
