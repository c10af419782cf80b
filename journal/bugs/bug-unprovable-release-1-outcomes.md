# Outcomes that release 1 stored can stay unavailable (partly open)

A limit that the developers (models) had documented.

**Symptom.** After the upgrade of a network that has pruned its history and has no archive node, a look-up below the oldest snapshot
gets 503 for good if its block changed the roster, lies below a gap, or shares an account with a wrong outcome above it.

**Cause.** A version-1 digest covers the outcomes together with the balances after each transfer and any changed roster. To check it, a node
undoes blocks from a snapshot. A missing block or a wrong outcome hides the earlier balances, and a roster change overwrites part of the earlier roster.

**Fix.** Two of these inputs can be guessed, since the digest rejects a wrong guess. For a block that changed the roster, the node derives the roster at that height from the snapshot's.
For a block that does not match, it tries each change of a single outcome, and stores the one that matches. On a release 1 network with two joins, a drain and an eviction under load,
those four blocks got 503 after the upgrade, and are now served. The correction of an outcome ran only in the node's tests.

**Cost.** The search hashes a block up to three times for each transfer, so it is limited to 1,024 transfers. It stops for good after a failure that no roster change explains.

**Why the rest is open.** Below a gap, the inputs of the proof exist nowhere, and neither does a roster entry that a join has overwritten once the block that created it is pruned.
The search for several wrong outcomes is exponential in their number. Serving the outcomes unchecked, or on the word
of peers that may have copied them, would bring back the wrong answers that the check prevents. An archive node with the whole chain proves every block.

**Tests.** `TestRewinderProvesExactlyTheRightOutcomes`, and the case "pruned, below every snapshot" of `TestWrongResultsOfRelease1AreCorrectedBeforeTheyAreServed`.
`TestOutcomeOfRelease1BelowAWrongOneIsServedWithoutAnArchive` now has two wrong outcomes in one block, and is the expected failure `unprovable-release-1-outcomes`.
