# Deleting an obsolete snapshot made nodes exit together

Found by a model that tested storage.

**Symptom.** Nodes exited at the next snapshot height, which is the same on all of them, and the quorum was lost.

**Cause.** The removal of the expired file failed with ENOENT, and any error of a snapshot is fatal. Sealing or salvaging a history segment that had just been deleted failed in the same way.

**Fix.** A missing file counts as removed. The periodic check unlists deleted older snapshots, so peers are no longer offered them. `History.Sync` unlists a deleted segment and goes on.

**Cost.** None.

**Tests.** `TestDeletedOldSnapshotIsHarmless`, `TestSnapshotSurvivesASegmentDeletedBeforeItsSealOrSalvage`.
