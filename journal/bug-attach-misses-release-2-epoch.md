# An attached directory resumed the epoch that release 2 had ended

Found by a model that tested recent fixes.

**Symptom.** After a recovery by release 2, `up` in a newly attached directory started old backups on four reinstalled hosts. They accepted the rival of an accepted transfer.

**Cause.** Release 2 records the epoch only in the directory that ran `recover`. Other directories had [no epoch to give to recreated nodes](bug-node-created-after-recovery.md).

**Fix.** `attach` records the epoch of the serving nodes. It takes the lowest, so that one faulty node cannot raise it, and reads a block if a node states none. Publishing release 2's reservation to the hosts was rejected: that epoch may never have begun, so it would spread the known issue recreated-node-awaits-unused-epoch to every directory.

**Cost.** `attach` probes the nodes once. A directory that attached to a stopped network, or before the recovery, still lacks the epoch: that is the known issue attach-misses-release-2-epoch. Reading it from the stopped disks is untried.

**Test.** `TestAttachRecordsTheLowestServingEpoch`.
