# A mount point without its disk counted as an emptied data directory

Left open by an [earlier fix](bug-unreadable-data-counted-as-lost.md), and reproduced by a model on real processes.

**Symptom.** With the only archive node's disk unmounted, an unforced `drain` succeeded, and its transfers were answered `pruned`.

**Cause.** Nothing recorded that the empty directory had been a mount point. A start would also have created a new, empty node in it.

**Fix.** Each start records the mount points among the data directory and its subdirectories. While one is an ordinary, empty directory, the host does not start the node, opens no store there, and reports no loss.

**Later.** An [unmount under a running node](bug-unmount-under-running-node.md), and [nodes that this release's host has not started](bug-unrecorded-mount-points.md), needed other fixes.

**Cost.** After a disk's removal, the operator must mount another or delete the mount point.

**Test.** `TestMountPointWithoutItsDiskIsNotAnEmptiedDirectory`.
