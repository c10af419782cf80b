# A node record from an old machine image let release 2 prune the only copies

Found by reading, by a model that tested restored data. Another reproduced it.

**Symptom.** During an archive outage, three upgraded nodes kept blocks beyond their retention. Their records were restored from before the upgrade, and their data stayed. `up` started release 2 and exited 0, and heights 18 to 359 were lost.

**Cause.** Only a creation and a change of release [checked for unarchived blocks](bug-release-check-of-restored-data.md). A start on the recorded release did not.

**Fix.** A host refuses that start if a later release wrote the `archives` file and the history exceeds the retention. A rollback sets `is_release_changed` in the record, which exempts its one start. In the same run, `up` now fails, and `up --to-release` keeps every block.

**Cost.** A rollback by an agent or binary of release 2 is not recorded in the data directory. For up to an hour afterwards, this release can refuse to start that node if its history exceeds the retention. The error gives the remedies.

**Still open.** An image that also has the agent of release 2 runs no code of this release, and still loses the blocks. Only a new format version would stop it, which would also rule out every rollback. That is the known issue `release-2-image-prunes-history`, whose test checks that version.

**Test.** `TestRecordedRelease2DoesNotStartOnUnarchivedBlocks`.
