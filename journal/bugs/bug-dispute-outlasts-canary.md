# A canary's false claim stops the nodes that restart

Found by a model that tried to break the fix for [single peers' claims](bug-one-peer-closes-gates.md).

**How it shows.** One of five validators overstates the votes that it has heard. After `down` and `up`, the other four stall, also once it is killed and they have restarted again.

**Cause.** A disputed node abstains for 32 blocks, which never come if the quorum needs it. The stored doubt outlives the claimant.

**An attempt, undone.** After 3 s of a stall, a node dismissed a claim that came from at most a fifth of the roster, if no member was over 32 blocks ahead. That ended the stall, and caused a worse bug.
A quorum restored from block-level snapshots sees the same evidence, if its only witness fell behind soon after the snapshot. It dismissed that witness, and in the simulator accepted a rival at height 8 of 25 accepted blocks.

**Fix.** Votes carry no signature, but validators do not lie, so the disputed node's own bytes are enough. It asks the claimant for the [receipt](bug-restarted-witness.md) behind its claim, and parses that itself.
If the sequence there is in its log, the claimant counts as having confirmed the log. A correct witness's receipt always equals its claim, so no true claim is dismissed.
That adds two kinds of datagram, sent only during a dispute. Release 2 counts them as malformed and drops them.

**Second fix.** A reply with an invalid receipt used to be ignored. A correct peer reads its claim from those same bytes, so with an invalid receipt it claims nothing, and its next answer would retract the claim anyway.
Such a reply now counts as a receipt of no vote. Only a faulty witness loses by that, and the gate already opens when a witness is down.

**Third fix.** A claimant that never replied still looked like a witness whose reply was lost. On real processes, one such node of five kept the four others from voting after their restart.
Now every answer ends with the receipt, and the asker reads the sequence from that instead of the claim. The same four nodes vote at once.

**Why it is safe.** Such an answer is an answer and its receipt's reply that arrive together, which could always happen. So no state is new.
We considered sending the receipt only if it is above the query's sequence. But an answer to a later process can reach a machine that was restored with its memory, and would then hide the lost votes.
We also considered recognizing the sender's release by its published profile. That can be a previous process's, so a witness that was rolled back would be ignored. The packet itself [says whether it has a proof](bug-false-epoch.md).

**Cost.** 31 bytes in each answer, which in a roster of over 500 displace 16 heartbeats.

**What is left.** A claimant of release 4 sends no proof. If it does not reply either, it sends exactly what a correct witness of that release sends whose replies are lost, so its claim holds.

**Remedy.** `snownet restart NAME --to-release RELEASE` on the canary, whose next answers retract the claim. The command at first refused to stop a running canary, for lack of a quorum. A rollback of a node that stalled peers name as the claimant now proceeds (`TestOnlyARollbackOfTheClaimantProceedsThroughADispute`).
On real processes it ends the stall with the canary running, with it killed, and after the other nodes had restarted again.

**Tests.** In the simulator, `TestFalseClaimOfLostVotesDoesNotStopRestartedNodes` fails without the third fix if no reply arrives. For a claimant of release 4, `TestRollbackEndsTheStallOverAFalseClaimOfLostVotes` checks the remedy.
`TestBlockLevelRestoreOfAQuorumAcceptsNoRivalWhileOneWitnessObjects` fails with the dismissal.
