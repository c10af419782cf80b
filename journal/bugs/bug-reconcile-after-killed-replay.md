# `reconcile` reported false differences after a killed replay

Found by a model that tested payments. Release 2 has it too.

**Symptom.** A replay was killed, and repeated with `--keep-nonces`. `reconcile` of both files exited 1 for 1,797 "transfers that are in no results file", although the second file listed them.

**Cause.** The first replay paid rows that it never recorded. The second expected `used_nonce` for them, which changes no balance, while the opening balances came from the first.

**Fix.** If such a payment was accepted after the start of a replay whose file lacks rows, it counts for each account whose opening balance is older. That file stays missing evidence, so the exit status is 3, never 0.

**Cost.** In that case another client's equal payment, which the second file lists, also gives 3 instead of 1. A first file of release 2 has no row count, so it still gives 1.

**Test.** `TestReconcileCountsUnrecordedPaymentsThatALaterFileLists`.
