# A release that proposed invalid blocks could still get a quorum

Found by the model that made the first fix, which left it open.

**Symptom.** `add`, `churn` and `up --to-release` ignored such blocks, and so did [a rollout](bug-rollout-ignores-invalid-blocks.md) that began over a minute later.

**Cause.** Only rollouts read the demotions, and those expire.

**Fix.** A node reports the last invalid block of up to 16 proposers for as long as its engine runs. A block counts against the proposer's release if its time is after that process's start; both come from one clock. All those commands now apply the rollout's check, and a plain `add` chooses another release.

**Cost.** The optional status field `invalid_proposals`.

**Still open.** Blocks do not name their release. So once the proposer has restarted, an older block that no command has recorded could be from any release, and is ignored. Counting it would block the corrected release. The evidence is also lost once all other nodes have restarted.

**Tests.** `TestNoUnforcedCommandSpreadsAReleaseThatProposedAnInvalidBlock`, `TestInvalidProposalOutlastsItsDemotion`, and the expected failure `TestRolloutStopsForAnInvalidBlockFromBeforeACrash`.
