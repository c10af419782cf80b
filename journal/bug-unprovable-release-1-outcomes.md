# Outcomes that release 1 stored can stay unavailable (open)

A limit that the developers had documented.

**Symptom.** After the upgrade of a network that has pruned its history and has no archive node, a look-up below the oldest snapshot
gets 503 for good if its block changed the roster, lies below a gap, or shares an account with a wrong outcome above it.

**Cause.** A version-1 digest covers the outcomes together with the balances after each transfer and any changed roster. To check it, a node
undoes blocks from a snapshot. A missing block or a wrong outcome hides the earlier balances, and a roster change overwrites part of the earlier roster.

**Why it is open.** This comes from reading `execution.Rewinder`; no fix was built. Below a gap, the inputs of the proof exist nowhere.
Past a wrong outcome, a node would have to search the combinations of a block's outcomes, which is exponential in their number. Rebuilding earlier
rosters might prove some blocks that changed the roster, but not where a slot was reused. Serving the outcomes unchecked, or on the word
of peers that may have copied them, would bring back the wrong answers that the check prevents. An archive node with the whole chain proves every block.

**Test.** `TestOutcomeOfRelease1BelowAWrongOneIsServedWithoutAnArchive` is the expected failure `unprovable-release-1-outcomes`.
