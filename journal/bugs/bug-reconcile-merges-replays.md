# `reconcile` passed a payment that was never made

Found by a model that tested the verdicts on real processes.

**Symptom.** A stall ended one day's ordered replay before it had sent a standing order. The next day's trace had the same order, and `reconcile` of both days found no difference.

**Cause.** The second replay gave the unused nonce to the equal payment, so both rows had one ID, and `reconcile` counted each ID once.

**Fix.** Rows of two replays that each expect to use the nonce are two payments, and the earlier one is `absent`. The exception is a later row whose nonce came from its trace with
`--keep-nonces`: that is a retry. The new column `nonce_source` tells them apart. Payment IDs alone cannot, since they are optional and an export may reuse them every day.

**Cost.** One more column, and one more pass over the files if an ID is reused. For files without the column, the exit status is 3 unless the rows' payment IDs differ.

**Test.** `TestReconcileTellsARetryFromAnEqualPaymentOfALaterReplay`.
