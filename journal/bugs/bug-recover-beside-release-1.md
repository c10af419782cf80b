# `recover` forked the chain beside a quorum of release 1

Found by a model that tested release 4 on real processes.

**Symptom.** Three of five hosts were off. `recover --release next` succeeded on the others, and after the three had returned both sides accepted conflicting transfers.

**Cause.** The guard used today's quorum, four of five. That of release 1 is three.

**Fix.** For a genesis of release 1 the guard uses the smaller quorum. No record proves that a silent host was migrated, so such a network always needs `--destroyed` for three of five, four of seven and five of nine.

**Test.** `TestThreeOfFiveAreAQuorumOfRelease1` and `TestNoUpgradeOrRecoveryBeginsBesideAQuorumOfRelease1`.
