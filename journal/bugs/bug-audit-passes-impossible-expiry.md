# The audit passed an impossible `nonce_expired`

**Found by** a tester (a model), who changed the reason, the height and the winner of a conflict's loser in a results file.

**Cause.** An expired nonce has no winner to compare, so the audit asked only whether the account had used a higher one. It did that on chains in which no nonce can expire, too.

**Fix.** An answer gets that exemption under the same condition as a transfer in a block: the chain may have run rule version 1, or has rules that the audit does not know.

**Test.** The case "expiry under rule version 2" in `internal/verify/audit/durability_test.go`.
