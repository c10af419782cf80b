# Only this release's host recorded mount points

Left open by an [earlier fix](bug-mount-point-without-disk.md), and reproduced by a model on real processes.

**Symptom.** With the only archive node's disk unmounted, accepted transfers were answered `pruned` in two cases: the node was started by hand, or release 2's host had started it and an unforced `drain` followed. Mounting the disk again, with an `up` after the drain, restored the answers.

**Cause.** Only a start by this release's host recorded the mount points.

**Fix.** A node also records them beside its marks, and checks them at its next start. A host adds them to an earlier release's record when it first reports that node's status.

**Failed attempts.** A check in every node refused one that `up` had created again, so a host now tells its nodes that it has checked. The `release` label cannot show that, because `snownet node` takes it too.

**What is left.** A disk that is unmounted before this release has seen it is in no record: the known issue `unrecorded-mount-point`. We did not infer it from the empty directory's modification time, because a wiped node looks the same after a copy or a failed start.

**Cost.** A node with a mount point writes its record at each start.

**Tests.** `TestNodeWithoutAHostDoesNotStartOnAMountPointWithoutItsDisk`, `TestStatusRecordsTheMountPointsThatAnEarlierReleaseDidNot`.
