# A payment with the key in force waited for the next key

Found by a model that tested release 4.

**Symptom.** A client signed a payment with its new key, got `awaiting_key`, and sent it to the same node again with the old key. It was accepted only at `key_height`, up to 6.5 s later.

**Cause.** A pending entry kept one signature, that with the newest key. An existing test asserted that.

**Fix.** The entry keeps the newest signature too, and is sent with the one that the next block can hold. If the old key ends first, the entry changes to the new one without a refusal.

**Cost.** A pointer in each entry.

**Test.** `TestPaymentWithTwoSignaturesIsSentWithTheKeyInForce` replaces the earlier test. It still requires that nothing is sent with the new key early, and that the new signature is sent afterwards.
