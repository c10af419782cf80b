# `recover` took unread disks for lost

Found by a model that read release 4.

**Symptom.** With old copies mounted in place of a quorum's disks, or with the last holder's host silent from the start, `recover --yes` dropped accepted blocks that an intact disk held.

**Cause.** The guard asked only whether a second chain could run. A key that no disk held counted as gone unless a record listed an exception.

**Fix.** Hosts record the keys that they erase. Each roster key is read, erased, declared destroyed or unknown. If the keys that were not read may be a quorum, every unknown key, unread disk and silent host must be named. The refusal prints that flag, with keys for the nodes whose present disks stay survivors. The cost is a second command after damage, a restore of data directories, or a wipe by an agent of release 4, since none of them proves that no newer copy exists.

**Test.** `TestRecoverTakesNoKeyOnAnUnreadDiskForLost`, `TestRecoverTakesNoSilentHostForLost` and `TestNoEpochStartsWhileAnUnreadDiskMayHoldTheOnlyCopy`.
