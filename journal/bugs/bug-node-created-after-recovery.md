# Nodes that were created after a recovery resumed the old epoch from backups

Found by a model that tested recent fixes to `recover`.

**Symptom.** Four of five hosts were reinstalled, and `recover` began an epoch with the fifth node. The other four were created empty, and later got their old data directories back. With the survivor down, they served the old epoch, and 20 of 20 accepted transfers later got 404.

The same model found the opposite fault. An epoch that an interrupted `recover` had reserved, but never announced, stalled every restored node beside a healthy network.

**Cause.** A node learned the epoch from the announcement, from its peers, or [at its creation on restored data](bug-recover-beside-restored-data.md). An empty node that never reached the survivor had none of these. The last rule also took a reservation for an epoch.

**Fix.** `recover` stores the epoch in the network's settings after it has announced it, and before any disk gets its first block. Every node that is created later records that number, whatever its directory holds. The hosts keep a copy of the settings, so other operators' directories learn it too. Recording the reserved epoch for empty nodes was rejected, because it would have spread the stall to every new node.

**Failed attempt.** The first version ignored every reservation. The next tester forked a network that release 2 had recovered, since that release records only the reservation. Its reservations now count as announced.

**Cost.** One more call to each host in a recovery. Nodes that are created again ([but no added ones](bug-added-node-waits-for-abandoned-epoch.md)) wait, and name `recover --force` as the remedy, if the network runs an epoch below the recorded one. That takes a restore of every host from before a recovery, or a recovery by release 2 that was interrupted and never repeated.

**Test.** `TestNodesCreatedAfterARecoveryDoNotResumeTheOldEpoch`, `TestRecreatedNodeLearnsTheEpochThatRelease2Reserved`, and `TestRecreatedNodeLearnsTheAnnouncedEpochButNoReservedOne`, which replaces the test that expected the reserved epoch.
