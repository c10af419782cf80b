# `check` failed a correct node after another client used its nonce

Suspected by a model that tested the clients, and reproduced with a proxy that forces the order.

**Symptom.** `transfer --nonce`, or any program with the account's key, paid from an account of a running `check`. `check` exited 1 with "a transfer of 0 is rejected/nonce_conflict, expected accepted".

**Cause.** Such a client takes no lease. [The search for interference](bug-check-diverts-payment.md) looked only for payments into the accounts, and only in checks of balances.

**Fix.** After a violation, every check also looks for a transfer of a positive amount from its two accounts to a third, which no check sends. With one, the check is unchecked, and its message names the transfer.

A foreign transfer of 0, or between the two accounts, still fails the check. A release that accepts a forged transfer puts just such a one into a block, so excusing them would hide that fault.

**Cost.** One read of the blocks after a violation.

**Test.** `TestPaymentFromACheckedAccountIsNoViolation`.
