# A canceled payment and its correction were both paid

Found by a model that tested [the order of resends](bug-lease-of-transfer-with-nonce.md), which caused it.

**Symptom.** During a stall, a payment, its cancellation and a correction with the next nonce stayed pending, and the nodes restarted. The next command paid the payment and the correction.

**Cause.** The correction was resent first. That raised `next_nonce`, and a pending `transfer --nonce` below it was discarded unsent.

**Fix.** `next_nonce` is read before the first resend, and resends follow the order of their nonces.

**Failed attempt.** Resending every such transfer, and discarding it only without an answer. The next tester showed that this paid a canceled `--nonce` payment in a gap, and that old leases failed new transfers while the archive node was down.

Reading `next_nonce` first was not enough either. Another tester interrupted a command after it had resent the correction, and the next one discarded the cancellation. That version also opened a reader for each lease and deleted none before the last, so 220 old leases failed every transfer beside a paused node. One reader now serves all, and each is deleted at once; only a script checked that part.

**Cost.** None. If the chain has already executed the correction, a lost cancellation is not resent, as in release 2: `lost-cancellation-in-gap`.

**Test.** `TestResentPaymentDoesNotOvertakeItsCancellation` and `TestCanceledPaymentInAGapIsNotResent`.
