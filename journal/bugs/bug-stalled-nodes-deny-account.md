# Stalled nodes made the SDKs say that an open account does not exist

Found by a model that tested the SDKs.

**Symptom.** Two of a client's three endpoints were cut off before an account was opened. `get_account` raised `RefusedError`, and never asked the third.

**Cause.** An error has no `confirmed`, so a stalled node counted towards the majority of refusals.

**Fix.** A node that is not confirmed answers 503 instead of `unknown_account`, `bad_signature` and `key_replaced`. That also covers the Go `Pool`, the commands and plain HTTP clients.

**Cost.** During a stall, a wrong index or signature is retried instead of refused.

**Test.** `TestOnlyAConfirmedNodeDeniesAnAccountOrAKey`, and the fault "stalled node without the account" in `sdk/faults_test.go`.
