# A new binary passed for release 2 if that had registered it

Found by a model that tested the operator's tools.

**Symptom.** A rollback to it was refused during an archive node's outage.

**Cause.** `release add` of release 2 stores metadata without `keeps_unarchived_blocks`.

**Fix.** A host asks the binary whenever the stored value is false.

**Cost.** One run of `version` for each such release and process.

**Test.** `TestReleaseThatRelease2AddedKeepsUnarchivedBlocks`.
