# An upgraded `Payer` could not repeat release 4's payout to an opened account

Found by a model that tested the clients, and at the same time by reading. No release had this bug.

**Symptom.** The repeated call raised "reference 7 already belongs to" the same payout.

**Cause.** Release 4 neither stored nor signed `receiver_key`. The new code compared it, and its transfer had another ID, so a paid payout would have been a `nonce_conflict`.

**Fix.** A record without a key matches by its receiver and amount. The key is signed only if the account `needs_opening_key`. After a `nonce_conflict`, the `Payer` asks for the outcome of the payout's other form. `find_accounts`, and any key of the receiver as `receiver_key`, work as in release 4 again.

**Cost.** One more request after a conflict.

**Test.** `TestPayoutOfRelease4ToAnOpenedAccountIsPaidOnce`.
