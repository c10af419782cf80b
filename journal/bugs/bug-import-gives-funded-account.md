# An import gave a new customer a funded account

**Found by** a tester (a model). After `transfer --from 1 --to 2`, the next new customer got account 2 with its money, and her payment without funds was accepted.

**Cause.** The import looked only at the balances of the genesis.

**Fix.** If customers have their own opening balances, the import also reads the present balances of the unnamed accounts, once, when it meets its first new customer. That costs one request for each 50,000 accounts.
With equal opening balances every account is funded, and nothing changes. A transfer that is still pending during the import is not seen.

**Test.** `TestNewCustomerGetsNoAccountThatATransferHasFunded`.
