# `replay` missed a lost nonce in a conflict group

Found by a model that tested the verdicts on real processes.

**Symptom.** Another client took the nonce of a trace's double-spend. Neither row was paid, and `replay` exited 0.

**Cause.** `lost_nonces` left out all members of conflict groups, since they may lose to each other.

**Fix.** It counts a group whose winner is none of its rows.

**Cost.** None.

**Test.** `TestConflictGroupLosesItsNonceOnlyToAnotherClient`.
