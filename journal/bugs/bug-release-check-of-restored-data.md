# The check of a release against its data refused too much, and missed a start

Found by a model that tested recent fixes.

**Symptom.** Restored data was refused on its own release if its newest snapshot was damaged, or just after a rollback. An agent on an old machine image started release 1 on current data, which it quarantined.

**Cause.** [The check](bug-restored-data-on-older-release.md) took an unreadable head for a later release's, and release 2 leaves `disk_generation` in place for an hour. Only a creation made the check.

**Fix.** Release 1 is refused only for a readable block or snapshot of a later version, and also at each start. A host that starts an earlier release sets `is_rolled_back` in the `archives` file, which this release's node removes. Deleting `disk_generation` was rejected, because it orders a node's copies.

**Cost.** Each start of release 1 reads the log and a snapshot. An agent of release 2 sets no such field. A start of release 2 from an old image needed [another fix](bug-old-record-starts-release-2.md).

**Test.** `TestNodeIsCreatedOnRelease1DespiteADamagedSnapshot`, `TestDataDirectoryRecordsItsRollback` and `TestRecordedRelease1DoesNotStartOnLaterData`.
