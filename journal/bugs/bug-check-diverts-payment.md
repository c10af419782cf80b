# `check` moved another client's payment to a third account

Found by a model that tested the clients and verdicts.

**Symptom.** A `snownet transfer` to one of the accounts of a running `check` was accepted, and its amount ended in another account for good. `check` also failed a correct node.

**Cause.** A check refunded the receiver's whole increase, and took any unexpected balance for a wrong answer. A lease keeps others from sending from an account, and not from paying it.

**Fix.** The refund is the sum of the check's own accepted payments. After a violation in a check of balances, the blocks since its first reads are searched for a payment from outside the pair. With one, the check is unchecked, and its message names the payment.

Such a check is not repeated, since a later pass could hide a real fault.

The first version also refunded after an error, when a read returns the zero account, and so paid from account 0. The new test caught that.

**Cost.** `check` exits 3 while another client keeps paying its accounts.

**Test.** `TestPaymentToACheckedAccountStaysThere`.
