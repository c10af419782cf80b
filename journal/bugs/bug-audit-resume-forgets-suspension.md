# A pause and its resume hid an earlier suspension from `audit`

Found by a model that tested the verdicts on real processes.

**Symptom.** Two of four nodes got SIGSTOP for 5 s under load. After a later `fault pause --for` of those nodes, the audit failed P3 for the stall.

**Cause.** A node reports only its last suspension, which was then the pause. [The pause had logged the earlier one](bug-audit-forgets-reboot-of-paused-node.md), but the audit dropped that record at the resume.

**Fix.** The audit uses every suspension in the event log.

**Cost.** None.

**Test.** `TestResumeKeepsTheSuspensionThatThePauseLogged`.
