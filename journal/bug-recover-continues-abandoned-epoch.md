# `recover` continued a drained node's abandoned epoch

Found by a model that tested recent fixes.

**Symptom.** A network was restored from a backup that preceded a recovery, except for one drained node. A later `recover` continued that node's chain. A paid transfer became `rejected`, and the intact members `diverged`. Declining the plan did not help, because the chain had been copied to an empty member before the prompt.

**Cause.** `mergeChains` took every member in an earlier epoch for an old backup. [The comparison of chains](bug-two-chains-in-one-epoch.md) covered only disks of one epoch.

**Fix.** Before it copies anything, `recover` refuses if a donor in a later epoch has an older head than the members' longest chain, and no block links the two. The operator moves one side's data directories away. Both choices were tried on real processes. Nonces cannot decide this, because an old backup may hold blocks that the recovery dropped.

**Cost.** Three reads for each donor whose epoch no member has. A wrong clock can cause a needless refusal. Two cases remain the known issue recover-continues-abandoned-epoch. Blocks of release 1 have no time. And the check leaves out a later epoch on a member: there it would also refuse the remedy `--destroyed` of `checkMembersAreBackups`. Extending it to members, with an exception for that flag, is untried.

**Test.** `TestRecoveryCopiesNoAbandonedEpochOfADrainedNode` and `TestRecoveryPrefersTheEpochOfADrainedNodeToAnOldBackup`.
