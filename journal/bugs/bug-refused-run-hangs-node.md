# A refused run of nonces hung the node

Found by a model that looked for twins of [the backlog bug](bug-lookahead-counts-as-backlog.md). The fix for [spread runs](bug-spread-run-one-per-block.md) caused it, so no release has it.

**Symptom.** A node whose pool held its limit of waiting transfers got 200 consecutive nonces of an account at its gap limit. It answered no further submission.

**Cause.** Taking a usable transfer releases its parked neighbors, and a refusal parks it again. Once that worked in both directions, refused neighbors released each other
without end. A node that is its own collector did so within one step. Towards a peer, it sent the same transfers as fast as they were refused.

**Fix.** A refused transfer stays parked until its next check, a block interval later.

**Tests.** `TestStepEndsWhenTheOwnPoolRefusesARunOfNonces` and `TestRefusedRunOfNoncesIsNotOfferedAgainAtOnce`.
