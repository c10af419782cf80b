# `recover` started an epoch beside a destroyed quorum that had no record of it

Left open by [an earlier fix](bug-recover-starts-destroyed-quorum.md). A model reproduced it with read-only mounts.

**Symptom.** Four of six nodes were on read-only hosts whose agents answered, and were named with `--destroyed`. `recover` began epoch 1 with the other two. The four kept their disks, and could resume epoch 0 once those were writable.

**Cause.** The guard trusted the record of the new epoch to stop such nodes, and only reported a failure to write it.

**Fix.** The guard counts a destroyed node as running if its host can start it and it gets no record, or keeps a release that may ignore the record. `recover` probes the hosts before it asks, and checks again after the announcement, before any disk gets the epoch.

**Cost.** Such a recovery is refused until enough of those disks are writable or empty, or their machines are off. One more call for each destroyed node whose host answers.

**Test.** `TestNoEpochStartsBesideADestroyedQuorumWithoutEpochRecords`.
