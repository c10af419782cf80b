# A resync relied on the last report of a wiped archive node

Suspected by a model that tested the operator's tools, and reproduced by another on real processes.

**Symptom.** With the archive node wiped and stopped, an unforced `restart --resync` deleted the only other upgraded node's blocks. That left them to nodes of release 2, which prune them.

**Cause.** The check left out the node's `archived_ranges`, which stay as they are while no archive node answers.

**Fix.** It ignores those ranges while the host of an archive node reports an empty data directory.

**Cost.** Such a resync needs an archive node first.

**Test.** `TestResyncCountsNoNodeOfRelease2AsTheKeeperOfUnarchivedBlocks`.
