# An unrelated diverged node blocked a rollback

Found by a model that tested the fixes of the operator's tools.

**Symptom.** A node that `recover` had left diverged made the rollback of a canary fail, with the advice to roll back further.

**Cause.** Every diverged node on the target release counted against that release.

**Fix.** A rollback stops only for nodes that it has restarted itself.

**Cost.** None.

**Tests.** `TestRollbackIgnoresANodeThatHadDivergedOnItsRelease`.
