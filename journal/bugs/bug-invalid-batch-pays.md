# A batch got 422, and its other members were paid

Found by a model that tested release 4.

**Symptom.** One member of a batch was signed with a replaced key. The batch got 422 `key_replaced` without an `index`, which means that nothing was submitted, but its other members were paid. A client that built the batch again with new nonces paid twice.

**Cause.** Validation took a signature of any recent key as valid. The engine refused the member later, and the first refusal became the status of the whole batch.

**Fix.** Validation refuses a replaced key on an unused nonce, before any member is submitted. A key that ends after validation makes only its member `refused`: no error that calls a request invalid is the status of a batch that has been submitted.

**Cost.** One read of the ledger for a member that is signed with an older key.

**Tests.** `TestBatchWithAReplacedKeySubmitsNothing` and `TestKeyThatIsReplacedDuringABatchRefusesOnlyItsMember`.
