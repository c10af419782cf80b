# `--keep-nonces` exited 0 although another transfer had a row's nonce

Found by a model that tested [the first fix](bug-kept-nonce-taken.md).

**Symptom.** After a generated load, `transfer --nonce` or `transfer --reference`, a row with the same nonce stayed unpaid. `replay` and `reconcile` exited 0.

**Cause.** A nonce counted as taken only if its winner had a reference that a command had drawn.

**Fix.** It is taken unless its winner is a row of this trace.

**Cost.** A double-spend across two traces now gives exit status 1, since the chain cannot tell an earlier trace's row from another client's transfer. So does the repetition of a replay whose injected rival has won.

**Test.** `TestKeptNonceThatAnyOtherTransferUsedIsLost`.
