# One validator of release 4 turned off the check of receivers

Found by a model that tested the fix of [payments to a later owner](../receiver-key.md).

**Symptom.** A restore dropped an opening, and another customer got its index. With one validator on release 4, `replay --resume` and both `Payer`s paid that customer, and reported success.

**Cause.** Beside release 4, which cannot decode a transfer with a key, a node admitted a bare index and reported that the account needed no key. A test asserted that.

**Fix.** The account needs its key whatever the peers run. While one runs release 4, both forms get 503, and an earlier payment keeps its outcome.

**Cost.** During an upgrade from release 4, upgraded nodes take no payment to an account that was opened after a recovery or a restore.

**Tests.** `TestReceiverKeyIsNeededOnlyForAnOpeningAfterARecovery` now requires the 503. `TestPayoutOfRelease4ToAnOpenedAccountIsPaidOnce` makes its new payouts after the upgrade, and repeats them beside release 4.

**Second fix.** That was not enough, since the node of release 4 itself reports no `needs_opening_key` and admits the bare index. `transfer` and `replay` now compare the epoch of the opening's block, and send nothing. A `Payer` sends only to the chain on which it checked the receiver, and checks again after an acknowledged replacement. If release 4 answers for a recovered chain, it accepts only the opening key. Tests: `TestRelease4ReplayResumesWithAddedReceiverKeys`, `TestPayoutIsNotSentToAnotherChainThanItsReceiverWasCheckedOn`.
