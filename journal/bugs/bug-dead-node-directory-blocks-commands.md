# A dead disk at a node's directory blocked `drain` and `down --delete`

Found by a model that tested recent fixes. An [earlier fix](bug-unmounted-node-directory.md) caused it.

**Symptom.** With an ordinary node's disk unmounted from `nodes/NAME`, `drain`, `host remove` and `down --delete --force` exited 1.

**Cause.** The node's record counted as unreadable, and every action needs the record.

**Fix.** The host reports such a node as unwritable, so a drain waits for its eviction after the usual checks of the history. A deletion without preconditions removes its marks and skips the record. An unforced `host remove` drains the node, and still refuses to delete files that it cannot check, as for a disk at `data/`.

**Cost.** If the disk returns, the drain must be repeated.

**Test.** `TestUnmountedNodeDirectoryBlocksOnlyAnUnforcedDeletion`.
