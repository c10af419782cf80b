# `check` and a `transfer` from its accounts disturbed each other

Found by a model that tested [the fix of the refund](bug-check-diverts-payment.md).

**Symptom.** While `transfer` paid from one of its accounts, `check` failed a correct node in 10 of 10 rounds. Some funded transfers were rejected for insufficient funds.

**Cause.** A single transfer may share its account with a load, and `check` took a load's lease. But it compares exact balances, and empties an account for a moment.

**Fix.** The lease of `check` now excludes a later `transfer`, which waits for it.

**Cost.** Such a `transfer` waits [until its `--timeout`](bug-transfer-gives-up-beside-check.md), and then sends nothing. Agents of release 2 do not pass the exclusion on to other directories. `transfer --nonce` waits for no lease, like any other client.

**Test.** `TestTransferWaitsForACheck`.
