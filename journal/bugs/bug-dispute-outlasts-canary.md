# A canary's false claim stops the nodes that restart

Found by a model that tried to break the fix for [single peers' claims](bug-one-peer-closes-gates.md). **Part of it is open.**

**How it shows.** One of five validators overstates the votes that it has heard. After `down` and `up`, the other four stall, also once it is killed and they have restarted again.

**Cause.** A disputed node abstains for 32 blocks, which never come if the quorum needs it. The stored doubt outlives the claimant.

**An attempt, undone.** After 3 s of a stall, a node dismissed a claim that came from at most a fifth of the roster, if no member was over 32 blocks ahead. That ended the stall, and caused a worse bug.
A quorum restored from block-level snapshots sees the same evidence, if its only witness fell behind soon after the snapshot. It dismissed that witness, and in the simulator accepted a rival at height 8 of 25 accepted blocks.

**Fix.** Votes carry no signature, but validators do not lie, so the disputed node's own bytes are enough. It asks the claimant for the [receipt](bug-restarted-witness.md) behind its claim, and parses that itself.
If the sequence there is in its log, the claimant counts as having confirmed the log. A correct witness's receipt always equals its claim, so no true claim is dismissed.
That adds two kinds of datagram, sent only during a dispute. Release 2 counts them as malformed and drops them.

**Second fix.** A reply with an invalid receipt used to be ignored. A correct peer reads its claim from those same bytes, so with an invalid receipt it claims nothing, and its next answer would retract the claim anyway.
Such a reply now counts as a receipt of no vote. Only a faulty witness loses by that, and the gate already opens when a witness is down.

**What is left.** A claimant that stops within the round trip after its claim, or never replies, looks like a witness whose reply was lost. The stall is then the safe outcome.

**Remedy.** `snownet restart NAME --to-release RELEASE` on the canary, whose next answers retract the claim. The command at first refused to stop a running canary, for lack of a quorum. A rollback of a node that stalled peers name as the claimant now proceeds (`TestOnlyARollbackOfTheClaimantProceedsThroughADispute`).
On real processes it ends the stall with the canary running, with it killed, and after the other nodes had restarted again.

**Tests.** In the simulator, `TestFalseClaimOfLostVotesDoesNotStopRestartedNodes` passes with valid and with invalid receipts. Without replies it is the expected failure `false-claim-outlasts-restart`, and `TestRollbackEndsTheStallOverAFalseClaimOfLostVotes` checks the remedy.
`TestBlockLevelRestoreOfAQuorumAcceptsNoRivalWhileOneWitnessObjects` fails with the dismissal.
