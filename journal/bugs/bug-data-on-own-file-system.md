# A directory on its own file system broke starts, resyncs and deletion

Found by models that tested storage and other projects' public bug reports.

**Symptom.** With `history/` on another disk, one damaged block made every start fail with EXDEV. With `data/` as a mount point, `restart --resync` left the node stopped, and `down --delete` failed.

**Cause.** Quarantine and deletion both relied on a rename.

**Fix.** Quarantine copies a file that it cannot rename. Deletion works in place: the key goes first, durably, then the files that have the store's names. Mount points and links stay, with any other files behind them. Free space is that of the fullest subdirectory.

**Cost.** An interrupted wipe leaves part of the data without a key, instead of an empty directory. The node then starts as a new validator.

**Tests.** `TestHistoryOnItsOwnFileSystem`, `TestInterruptedDeletionLeavesNoKeyWithoutItsVotes`, `TestWipeDeletesInPlaceOnAnotherDisk`. The last uses links, since mounting needs root; real mounts were checked outside CI.
