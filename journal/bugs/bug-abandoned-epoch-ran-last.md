# `recover` continues an abandoned epoch that ran last

Found by a model that tested recent fixes, twice on real processes. Release 2 has it too.

**Symptom.** A network is restored from a backup that precedes a recovery, accepts a transfer, and stops. A disk of the abandoned epoch returns, and its node, that epoch's only validator, runs for 4 s. `recover` continues that epoch, and a second transfer with the same nonce is accepted.

**Cause.** [`findEpochConflict`](bug-recover-continues-abandoned-epoch.md) compares the times of the two heads. The restored disks have the older one, so they count as old backups.

**Fix.** If the later epoch has the newer head, `recover` compares the earlier epoch's head with the first block that the later chain has after that epoch. It refuses if the head is newer and no block links the two. An old backup, or a stalled node that the recovery did not reach, has an older head and passes. The lineage record gives the block's height. Without a record, or if the block is pruned, a binary search finds the oldest such block on the disk. The reproduction now ends with the refusal (one run).

**Cost.** One more read for each earlier epoch, or a logarithmic number for the search. An epoch's first block has the operator's time, so a clock that was behind by more than the outage can cause a needless refusal. A disk that was given up with `--destroyed` must be named again in each later recovery, until it is moved away or resynced.

**Still open.** The known issue `abandoned-epoch-ran-last`, if the later epoch's longest disk has pruned every block that predates the restored head, or its agent cannot list old blocks. The lineage record has no time. The other disks of that epoch are not searched.

**Test.** `TestRecoveryDetectsAnAbandonedEpochThatRanLast`, `TestRecoveryAllowsADroppedHeadThatPredatesTheLaterEpoch`, and the expected failure `TestRecoveryDetectsAPrunedAbandonedEpochThatRanLast`.
