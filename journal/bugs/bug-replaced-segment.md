# An archive wrote on to a replaced segment

Found by a model that tested release 4 on real file systems.

**Symptom.** After a rename had put a copy in place of the newest segment, the node appended to the unlinked file and reported those heights as synced. Its peers pruned them, and a restart lost 5,713 of 87,300 accepted transfers.

**Cause.** The periodic check compared only the names in the directory.

**Fix.** Each segment remembers its inode. The periodic check and each sync compare it with the path's, and treat a difference as damage. The salvage then copies the blocks from the open descriptor. A file that is too short is damaged too. A segment that awaits its salvage counts as no copy.

The size check alone failed its test now and then: a write after the truncation extends the file again, with a hole. So the check also reads the frame headers that were written since its last pass.

**Cost.** Up to 32 `statx` calls for each sync, and one small read for each new block.

**Tests.** `TestReplacedSegmentKeepsItsBlocks` and `TestSegmentThatARestartWouldMissIsNoCopy`.
