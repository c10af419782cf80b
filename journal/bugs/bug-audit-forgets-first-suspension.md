# `audit` failed P3 for the first of two suspensions

A model that reviewed the tools suspected it from the code, and another reproduced it on real processes.

**Symptom.** Two of four nodes got SIGSTOP twice for 4 s under load. Without `--follow`, the audit failed P3.

**Cause.** A node reported only its last suspension.

**Fix.** It also reports the 16 before it, which commands log and the audit uses. Treating the whole time before the last one as uncertain would have hidden real violations between logged pauses.

**Cost.** Up to 500 bytes in a status, and for each node of a logged event. Releases 1 and 2, and an 18th suspension, remain the known issue `audit-misses-forgotten-suspension`.

**Test.** `TestEarlierSuspensionExemptsALateTransfer`, `TestSuspensionKeepsTheLatestEarlierOnes`, and the expected failure `TestForgottenSuspensionDoesNotViolateP3`.
