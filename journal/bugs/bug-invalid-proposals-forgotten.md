# A release that proposed invalid blocks could still get a quorum

Found by the model that made the first fix, which left it open.

**Symptom.** `add`, `churn` and `up --to-release` ignored such blocks, and so did [a rollout](bug-rollout-ignores-invalid-blocks.md) that began over a minute later.

**Cause.** Only rollouts read the demotions, and those expire.

**Fix.** A node reports the last invalid block of up to 16 proposers for as long as its engine runs. A block counts against the proposer's release if its time is after that process's start; both come from one clock. All those commands now apply the rollout's check, and a plain `add` chooses another release.

**Cost.** The optional status field `invalid_proposals`.

**Second fix.** The evidence was still lost if the proposer restarted, or all other nodes did, so `down` and `up` let the rollout through. Counting every older block would have blocked the corrected release. The host now records when the node first started on its release, and blocks count from then. Each node stores its list in `invalid-proposals` within 2 s and when it exits, and drops it when its own release changes, since the accuser may be the faulty one. An agent of release 2 records no such time.

**Tests.** `TestNoUnforcedCommandSpreadsAReleaseThatProposedAnInvalidBlock`, `TestInvalidProposalOutlastsItsDemotion`, `TestInvalidProposalOutlastsARestartButNotAChangeOfRelease` and `TestRolloutStopsForAnInvalidBlockFromBeforeACrash`.
