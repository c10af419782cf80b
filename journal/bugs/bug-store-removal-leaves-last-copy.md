# A store that was being removed could get a last copy, and `recover` ignored it

Found by a model that read [the check of a removal](bug-store-removal-checked-once.md).

**Symptom.** If the kept store failed between that check and the archive's restart, the archive dropped segments for the removed store's copy, and the command succeeded. After an interrupted removal, `recover` did not read the removed store, to which the archives still wrote.

**Cause.** The settings lost the store when the command began, and the archive counted it until its restart.

**Fix.** The check first writes `history/kept-stores`, and the archive reads that between writing a stub and deleting its segment. So the check sees the stub, or the segment stays. The settings keep the store in `removed_stores` until the restart has finished, and `recover` reads those too.

**Cost.** After a refused or interrupted removal, an archive that was checked counts only the kept stores until its next start. On a full disk the file cannot be written, and the removal goes on without it.

**Tests.** `TestNoSegmentIsDroppedForAStoreThatIsBeingRemoved` and `TestRecoveryReadsAStoreUntilItsRemovalHasFinished`.
