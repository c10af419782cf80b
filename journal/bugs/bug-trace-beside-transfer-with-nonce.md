# A trace's row merged with a waiting `transfer --nonce`

Found by a model that tested the clients. Release 2 has it too.

**Symptom.** During a stall, `transfer --nonce 0` waited, and a trace with an equal payment started. Both commands and `reconcile` exited 0 for one payment.

**Cause.** `transfer --nonce` took no lease and recorded no pending transfer, so the replay chose the same nonce.

**Fix.** It registers a lease with its pending transfer, which later loads and `transfer` commands wait for. It waits for no lease itself: that would prevent canceling a pending transfer, and sending two rivals.
If the directory cannot be written, it warns and still sends.

The first draft made the next command settle every such transfer. By reading, a look-up of an old nonce while the archive nodes are down would then have blocked the account, so nonces below `next_nonce` are exempt.

**Cost.** A transfer that stays outside the nonce window blocks later commands on its account until the file that their error names is deleted.
The lease had [four bugs of its own](bug-lease-of-transfer-with-nonce.md).

**Test.** `TestLoadWaitsForATransferWithItsOwnNonce` and `TestUnansweredTransferBelowTheNextNonceBlocksNoLoad`.
