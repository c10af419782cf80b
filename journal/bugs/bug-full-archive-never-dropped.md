# An archive that filled up during an outage of its store stayed full

Found by a model that tested backups and history stores on real processes.

**Symptom.** After the store's return the node stayed `lagging` with no free byte, although 300 MiB could have left.

**Cause.** Tiering ran only while the node served, a drop first needed room for a stub, and unindexed segments never left.

**Fix.** Tiering runs unless the node has diverged. On a full disk a segment that was read back goes before its stub is written, and needs no index. While the stores accept objects, the index grows down to 32 MiB of free space.

**Cost.** On such a disk, look-ups of those heights get 503 until the index has read them from the store.

**Test.** `TestFullDiskDropsSegmentsWithoutRoomForAStubOrTheIndex`.
