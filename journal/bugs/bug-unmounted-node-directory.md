# A disk mounted at a node's directory counted as lost while unmounted

Found by a model that tested the operator's tools.

**Symptom.** The only archive node's disk was mounted at `nodes/NAME`. While it was unmounted, `up` created the node again, empty, and transfers were answered `pruned`.

**Cause.** The list of mount points was in the node's record, on that disk, and a missing record meant a lost node.

**Fix.** Each start stores in the node's mark directory whether `nodes/` and `nodes/NAME` are mount points. While one lacks its disk, the record counts as unreadable. A host now also lists a node whose directory gives I/O errors, and `recover` counts a node with an unreadable record as one that may start again.

**What is left.** If the host's whole directory is unmounted, no evidence remains, and it looks like a reinstalled host. No fix is possible on the host, whose ID and marks are on that disk, and `up` must create the nodes of a host that returns empty. It is part of the known issue `unrecorded-mount-point` (`TestUnmountedRootDirectoryIsNotAReinstalledHost`).

**Cost.** `down` exits 1 for such a node, because it cannot record the stop.

**Tests.** `TestNodeOnAnUnmountedNodeDirectoryIsNotCreatedAgain`, `TestNoEpochStartsBesideADestroyedQuorumWithUnreadableRecords`.
