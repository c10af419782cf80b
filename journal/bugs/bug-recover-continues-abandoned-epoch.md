# `recover` continued a drained node's abandoned epoch

Found by a model that tested recent fixes.

**Symptom.** A network was restored from a backup that preceded a recovery, except for one drained node. A later `recover` continued that node's chain. A paid transfer became `rejected`, and the intact members `diverged`. Declining the plan did not help, because the chain had been copied to an empty member before the prompt.

**Cause.** `mergeChains` took every member in an earlier epoch for an old backup. [The comparison of chains](bug-two-chains-in-one-epoch.md) covered only disks of one epoch.

**Fix.** Before it copies anything, `recover` refuses if a donor in a later epoch has an older head than the members' longest chain, and no block links the two. The operator moves one side's data directories away. Both choices were tried on real processes. Nonces cannot decide this, because an old backup may hold blocks that the recovery dropped.

**Second fix.** The first left three cases: a later epoch on a member, blocks of release 1, which have no time, and two drained nodes beside empty members. The first two dropped a paid transfer on real processes, and a unit test showed the third. `recover` now compares every disk of an earlier epoch with the latest epoch's longest chain, and also compares the members before a mere restart. Without a time, any conflict is refused. A node named with `--destroyed` is exempt, so that flag gives up the earlier epoch.

**Regression.** The second fix compared only the 16 highest heads. A model that tested it found that 16 drained nodes above the restored member's height hid that member, so the abandoned epoch won. The limit is removed.

**Cost.** Two or more sequential reads for each distinct head in an earlier epoch. A wrong clock can cause a needless refusal. So can a disk of release 1 with blocks that an earlier recovery dropped. Chains without times, links or conflicts remain the known issue abandoned-chain-without-conflict. A later epoch that has run more recently than the restored one is [a separate bug](bug-abandoned-epoch-ran-last.md).

**Test.** `TestRecoveryCopiesNoAbandonedEpochOfADrainedNode`, `TestRecoveryPrefersTheEpochOfADrainedNodeToAnOldBackup`, `TestRecoveryDetectsEveryAbandonedEpoch`, `TestRecoveryComparesARestoredChainBelowManyDrainedHeads`, `TestRecoveryComparesTheEpochsOfDrainedNodesIfEveryMemberIsEmpty` and `TestRecoveryAllowsAPrefixWithoutTimesInAnEarlierEpoch`.
