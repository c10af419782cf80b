# Refusals and the account count stated another height than that of their state

Found by a model that checked clients' records against the chain. A model found the related cases by reading.

**Symptom.** Without any fault, `key_replaced` had an `accepted_height` at which the key was still in force: 3 of 60 answers at the moment of a replacement, on three real nodes.
In that run, 37 of 16,661 answers of `/v1/network` counted an account that a later block opened. `unknown_account` and `bad_signature` could state a height that has the account or the key.

**Cause.** The ledger and the key table are ahead of the published height while the history is written, and `Submit` and `/v1/network` read them without waiting.
The other two errors got their height when the response was written, which can be several blocks after their verdict.

**Fix.** `Submit` returns `ErrKeyReplaced` only once the ledger's height is published, like a read. `/v1/network` counts the openings up to its height.
`unknown_account` and `bad_signature` keep the height of their verdict, like a 404. The same run now has no wrong answer.

**Cost.** A submission with a replaced key waits for the current write of the history, and gets 503 after 1 s.

**Tests.** `TestKeyIsNotRefusedBeforeItsReplacementIsPublished`, `TestAccountCountIsThatOfTheStatedHeight` and `TestDenialOfAnAccountOrAKeyStatesAHeightBelowItsChange`.
