# A later signature replaced that of a pending transfer

Found by a model that checked clients' histories. [An earlier fix](bug-lenient-release-demotes-proposers.md) caused it, after release 2.

**Symptom.** Another client's payment was pending, and `transfer` then sent an equal one. About half of the commands exited 0 without a new payment.

**Cause.** `transfer` recognizes its own payment by the signature in the block. Entry validators and pools replaced a held signature with any later one, so that a node without a signature check could get past a forged copy.

**Fix.** They replace it only after 750 ms in which the chain had a quorum and room for the transfer. If `transfer` finds its own signature although the answer was `already_known`, it exits 3.

**Rejected.** Paying again on `already_known` alone: if the earlier client is a `transfer` too, it sees the foreign signature and also pays again. Replacing only after a resend failed
`TestValidSignatureReplacesAForgedOneOnALenientNode`.

**Cost.** On a node without a signature check, a valid copy that follows a forged one within 750 ms must be sent again.

**Tests.** `internal/protocol/forward/signature_test.go`, `TestOwnSignatureOnAnAlreadyKnownTransferProvesNothing`.
