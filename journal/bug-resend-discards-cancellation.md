# A canceled payment and its correction were both paid

Found by a model that tested [the order of resends](bug-lease-of-transfer-with-nonce.md), which caused it.

**Symptom.** During a stall, a payment, its cancellation and a correction with the next nonce stayed pending, and the nodes restarted. The next command paid the payment and the correction.

**Cause.** The correction was resent first. That raised `next_nonce`, and a pending `transfer --nonce` below it was discarded unsent.

**Fix.** Every such transfer is resent. One below `next_nonce` is discarded only if it then gets no answer. Sorting by nonce was rejected: the chain may already have executed the correction.

**Cost.** One wait of 5 s for an old nonce while the archive nodes are down.

**Test.** `TestResentPaymentDoesNotOvertakeItsCancellation`.
