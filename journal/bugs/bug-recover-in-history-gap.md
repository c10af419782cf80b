# `recover` began an epoch in a gap of the history

**Found by** a model that tested storage.

**Symptom.** The only survivor had one flipped bit in its log and one in its history. The epoch began at the damaged block, the node exited on the blocks above it, and a second `recover` could not read the disk.

**Cause.** Reading a disk ended at the first missing block, and left the later ones in the history.

**Fix.** Moving those blocks away would have restarted the network, but dropped accepted transfers that were still on the disk: the quarantined log
holds the missing block in an intact frame. So `recover` first fills gaps from quarantined logs and from other disks. Only blocks above a gap that nothing fills
move to `quarantine/`, and the plan names their nodes. A history that contradicts the log no longer makes a disk unreadable, so `recover` also repairs a network that the old code left in this state.

**Cost.** Each reading of a disk scans its quarantined logs.

**Tests.** `TestQuarantinedLogFillsAGapOfTheHistory`, `TestAnotherDiskFillsAGap`, `TestBlocksAboveAnUnfillableGapMoveToQuarantine`.
