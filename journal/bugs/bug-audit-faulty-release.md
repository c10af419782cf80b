# `audit` failed P3 for a stall between disagreeing releases

Found by the model that fixed [rollouts through a disagreement](bug-rollout-through-disagreement.md).

**Symptom.** Two of five nodes run a release with a wrong ledger, and the chain stalls until the rollback. The audit reports the waits of 12 s as violations of P3,
although those nodes count as not up. The log of `TestRollbackEndsADisagreementUnderLoad` shows it on real processes.

**Cause.** The audit counts a node as up if it runs and is connected.

**Fix.** The dissenters' status is the evidence, and their restart erases it. So a command that changes nodes logs a `disagree` event when it sees one. From the last block below
the disputed height until the first answer at it, late transfers are missing evidence. A disagreement that the audit sees itself fails `divergence`, as a `diverged` node does.

**Rejected.** An exemption would let the faulty release pass, and the audit cannot tell which side is faulty.

**Short stalls.** Nodes report a disagreement after 4 s. A forced rollback of both faulty nodes after 2.5 s left no event, and the audit failed P3 on real processes.
A node lists an invalid proposal at once, though. So a command also logs an undecided block that over a fifth of the roster rejects and over a fifth does not. That run now exits 3.

**Still open: `audit-misses-unreported-disagreement`.** The waits still fail P3 if neither the audit nor a command in its directory saw the stall, as after another directory's rollback.
The rollback erases the dissenters' evidence, and its target may be a release that keeps none. Doubting every period with mixed releases would close that, but no rolling upgrade could then fail P3.

**Cost.** One more action in the event log, which release 2 ignores.

**Tests.** `internal/verify/audit/disagreement_test.go`, `internal/operator/cluster/disagreement_event_test.go`.
