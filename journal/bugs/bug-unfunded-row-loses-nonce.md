# A replay exited with 0 after an unfunded row had lost its nonce

**Found by** a tester (a model). With `--keep-nonces --ordered`, another transfer used the nonce of a row that should have been rejected for its funds. The manual promises status 1, and `reconcile` gave it. No money differed.

**Cause and fix.** `hasLostNonce` considered only rows that should be accepted. A row without funds uses its nonce too, and now counts.

**Test.** `TestConflictGroupLosesItsNonceOnlyToAnotherClient`.
