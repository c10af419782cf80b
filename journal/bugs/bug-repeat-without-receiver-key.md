# A paid row was reported as lost when it was repeated without its receiver's key

Found by models that tested the clients, on real processes and by reading.

**Symptom.** `replay --keep-nonces` without the column `to_key`, after a replay with it, reported paid rows as lost. `transfer --nonce` called a paid transfer rejected if only one of the two commands had `--to-key`. Both invite a second payment. The resume of a renumbered replay made one itself, if `--keep-nonces` had paid its rows with keys.

**Cause.** The key is part of a transfer's ID. A replay matched a row with a key to a transfer without one, but not the reverse, and `transfer` matched neither.

**Fix.** `IsSamePayment` compares both ways, and the repetition takes the form that the chain has. A key that is not the receiver's opening key matches nothing.

**Cost.** A resume looks up the used nonces of its rows to opened accounts.

**Tests.** `TestPaymentIsRepeatedWithOrWithoutItsReceiverKey`, `TestRenumberedResumeFindsARowThatWasPaidWithItsNonceAndKey` and `TestResumeKeepsTheTraceWithAddedReceiverKeys`.
