# A canary's false claim stops the nodes that restart

Found by a model that tried to break the fix for [single peers' claims](bug-one-peer-closes-gates.md). **It is open.**

**How it shows.** One of five validators overstates the votes that it has heard. After `down` and `up`, the other four stall, also once it is killed and they have restarted again.

**Cause.** A disputed node abstains for 32 blocks, which never come if the quorum needs it. The stored doubt outlives the claimant.

**An attempt, undone.** After 3 s of a stall, a node dismissed a claim that came from at most a fifth of the roster, if no member was over 32 blocks ahead. That ended the stall, and caused a worse bug.
A quorum restored from block-level snapshots sees the same evidence, if its only witness fell behind soon after the snapshot. It dismissed that witness, and in the simulator accepted a rival at height 8 of 25 accepted blocks.
Votes carry no signature that a witness could show, so nothing tells a true claim from a false one. The stall is the safe outcome.

**Remedy.** `snownet restart NAME --to-release RELEASE` on the canary, whose next answers retract the claim. The command at first refused to stop a running canary, for lack of a quorum. A rollback of a node that stalled peers name as the claimant now proceeds (`TestOnlyARollbackOfTheClaimantProceedsThroughADispute`).
On real processes it ends the stall with the canary running, with it killed, and after the other nodes had restarted again.

**Tests.** In the simulator, `TestFalseClaimOfLostVotesDoesNotStopRestartedNodes` is the expected failure `false-claim-outlasts-restart`, and `TestRollbackEndsTheStallOverAFalseClaimOfLostVotes` checks the remedy.
`TestBlockLevelRestoreOfAQuorumAcceptsNoRivalWhileOneWitnessObjects` fails with the dismissal.
