# The receiver key made chains of release 4 invalid

Found by a model that tested the upgrade from release 4 on real processes.

**Symptom.** After one payment to an opened account, or two openings for one key, every upgraded node diverged and `restore` refused the backup. In a mixed network, one request stalled the chain. The resend of an accepted payment got `unknown_account`.

**Cause.** The first fix for [reassigned indexes](../receiver-key.md) changed execution within one format and rule version, and checked the key before the settled nonce.

**Fix.** Execution is release 4's again, and also checks a key if there is one. Nodes demand the key when they admit a transfer, only for an account that was opened after a recovery or a restore. They admit no key while a validator runs release 4, and answer a settled nonce first.

**Cost.** Release 4 cannot read a chain that has a transfer with a key, so the first one ends the way back.

**Test.** `TestKeyOpensSeveralAccountsThatABareIndexPays`, `TestReceiverKeyIsNeededOnlyForAnOpeningAfterARecovery`.
