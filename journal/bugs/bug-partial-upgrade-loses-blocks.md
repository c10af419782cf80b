# A partial upgrade stopped the only archive node

Found by a model that tested release 4 on real processes.

**Symptom.** Only the archive node's host had its new agent. The others went on with release 2 and pruned, so the blocks of about 46,700 of 78,570 transfers were on no disk.

**Cause.** Releases 1 and 2 prune without an archive, and a new agent cannot start an unmigrated node. So the stop was as irreversible as the migration, and neither checked who could continue.

**Fix.** While the unreached validators may be a majority, `down` leaves the archive nodes running and `up --to-release` refuses. The migrated side would have had no quorum, so that costs no availability. `recover --destroyed` still upgrades after a real loss.

**Test.** `TestNoUpgradeOrRecoveryBeginsBesideAQuorumOfRelease1`.
