# `audit` fails P3 for a stall between disagreeing releases (open)

Found by the model that fixed [rollouts through a disagreement](bug-rollout-through-disagreement.md).

**Symptom.** Two of five nodes run a release with a wrong ledger, and the chain stalls until the rollback. The audit reports the waits of 12 s as violations of P3,
although those nodes count as not up. The log of `TestRollbackEndsADisagreementUnderLoad` shows it on real processes.

**Cause.** The audit counts a node as up if it runs and is connected.

**Why it is open.** No fix was built. The dissenters' status is the evidence, and their restart erases it, so commands would have to log a new kind of event.
Also, these findings may be all that the audit reports about such a release. An exemption needs a new check that fails the disagreement itself, or the release would pass.

**Test.** `TestStallOfDisagreeingReleasesDoesNotViolateP3`, an expected failure.
