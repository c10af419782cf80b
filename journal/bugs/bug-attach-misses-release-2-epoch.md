# An attached directory resumed the epoch that release 2 had ended

Found by a model that tested recent fixes.

**Symptom.** After a recovery by release 2, `up` in a newly attached directory started old backups on four reinstalled hosts. They accepted the rival of an accepted transfer.

**Cause.** Release 2 records the epoch only in the directory that ran `recover`. Other directories had [no epoch to give to recreated nodes](bug-node-created-after-recovery.md).

**Fix.** `attach` records the epoch of the serving nodes. It takes the lowest, so that one faulty node cannot raise it, and reads a block if a node states none. Publishing release 2's reservation to the hosts was rejected: that epoch may never have begun, so it would spread the known issue recreated-node-awaits-unused-epoch to every directory.

**Second fix.** A directory that attached to a stopped network, or before the recovery, still lacked the epoch. The first of these forked on real processes. If no node serves, the directory now takes the latest epoch of an accepted block on the members' disks. It looks again whenever it creates a node again. A stalled node of the old epoch does not lower the result: that suspicion was refuted on real processes.

**Cost.** `attach`, and a command that creates a node again, probe the nodes once, and read each head if none serves. If an interrupted recovery of release 2 wrote its first block to a disk, recreated-node-awaits-unused-epoch now also affects such a directory.

**Still open.** The known issue up-beside-silent-survivors, also reproduced: every host that knows the epoch is silent, or has an older agent, which reads no header. With silent hosts, the directory and the other hosts can hold exactly what they would after a valid restore beside a dead host, so no check can separate the two. Refusing both was not tried: it would block that restore, and would miss backups that are put back after the nodes were created.

**Test.** `TestAttachRecordsTheLowestServingEpoch`, `TestAttachToAStoppedNetworkLearnsTheEpochOfRelease2`, and `TestRecreatedNodeLearnsAnEpochThatBeganAfterAttach`, whose case "silent survivor" is an expected failure.
