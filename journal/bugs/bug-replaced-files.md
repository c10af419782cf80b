# Replaced files did not stop a node

Found by a model that tested storage.

**Symptom.** Nodes kept acknowledging after a rename over the key or the newest snapshot, and after `cp` of an older log over the active one.

**Cause.** The key and the snapshot were only checked to exist. The log was checked by its inode, which `cp` keeps.

**Fix.** The key and the snapshot are compared by inode and by their first frame. Before each commit, the log's size and modification time are compared with those after the last write; if they differ, the segment is read, and a lost commit stops the node. A copy that lands during a commit escapes that, so every 2 s the node also reads the header of an earlier frame.

**Attempts and alternatives.** The size alone is not enough, since segments are filled with zeros ahead and reused. Stopping at any new modification time would make `touch` fatal.

**Cost.** Two more `stat` calls for each commit. A key that is damaged in place now stops the node at once.

**Tests.** `TestReplacedKeyOrSnapshotIsDetected`, `TestOverwrittenLogAcknowledgesNothing`, `TestLogOverwrittenDuringACommitIsDetected`.
