# `up` deleted a restored data directory

Found by a model that tested the operator's tools.

**Symptom.** An operator reinstalled the only archive node's host, moved the saved `data/` back to its path, and ran `up`. It exited 0, the directory was empty, and old transfers were answered `pruned`.

**Cause.** A host took a node directory without a record for the remains of an interrupted creation, and deleted it.

**Fix.** Creating a node keeps its data directory, and the node starts from it as from any restored disk. A genesis validator's creation refuses a directory with blocks, which belong to another network. An unforced `host remove` had the same mistake, and refuses such a directory too.

**Cost.** Leftovers of another network must be moved away by hand.

**Test.** `TestDataDirectoryWithoutARecordIsKept`.
