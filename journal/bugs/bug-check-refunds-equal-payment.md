# A leftover refund of `check` paid back another operator's transfers

Found by a model that tested the clients and imports.

**Symptom.** The transfers of one `check` were lost in an outage. A second operator's `check` then sent equal ones, with the same nonces, and refunded them. The first operator's next command refunded them again, and left money in the wrong account.

**Cause.** A refund counted every accepted transfer with a recorded ID, and equal payments have equal IDs.

**Fix.** A check signs each refundable payment with a unique signature, and records that. The refund counts a payment only if its block has that signature, or the deterministic one of a resend.

Nonces and balances cannot tell the two cases apart: both also move when another client acts after a transfer of the first check was accepted.

**Cost.** One read of a block for each accepted payment of an interrupted check. Nodes of release 1 omit the signatures, so there any equal payment still counts.

**Test.** `TestEqualPaymentOfAnotherClientIsNotRefunded`.
