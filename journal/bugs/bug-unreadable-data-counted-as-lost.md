# `drain` took an unreadable data directory for an empty one

Found by a model that tested the operator's tools, on real processes.

**Symptom.** The only archive node's data directory was a link to a disk that was not mounted. An unforced `drain` succeeded, and the node's transfers stayed `pruned` after the disk was back.

**Cause.** The host ignored the error of listing the directory, and reported the data as lost. Such a node has no blocks to hand over.

**Fix.** Data counts as lost only if the directory is empty or does not exist.

**Later.** A [mount point without its disk](bug-mount-point-without-disk.md) needed another fix.

**Cost.** A node with such a disk drains only after the disk returns, or its link is replaced with an empty directory.

**Test.** `TestDataBehindADanglingLinkIsNotLost`.
