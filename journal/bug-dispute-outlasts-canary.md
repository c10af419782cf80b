# A canary's false claim stopped the nodes that restarted

Found by a model that tried to break the fix for [single peers' claims](bug-one-peer-closes-gates.md).

**How it showed.** One of five validators overstated the votes that it had heard. After `down` and `up`, the other four stalled, also once it was killed and they had restarted again.

**Cause.** A disputed node abstains for 32 blocks, which never come if the quorum needs it. The stored doubt outlived the claimant.

**Fix.** After 3 s of a stall, a node dismisses a claim that nothing corroborates, if it has the evidence on which a known copy may vote. [Membership](../docs/membership.md#claims-of-single-peers) lists the conditions.

**Rejected.** Ignoring a peer that disputes a whole quorum would also ignore the only witness of a restore of that quorum, however far ahead it is.

**Cost.** One case that used to stall now continues: a block-level restore of a whole quorum, whose only witnesses are at most a fifth of the roster and stopped within 32 blocks of the snapshot.
The blocks that only the restored disks held are then lost without a `recover`. It belongs to `block-level-restore`.
A node that restarts before the dismissal is unverified, and needs the witnesses of a copy.

**Tests.** `TestFalseClaimOfLostVotesDoesNotStopRestartedNodes` in the simulator, and `TestStallEndsOnlyADisputeThatNothingCorroborates` in `readiness`.
