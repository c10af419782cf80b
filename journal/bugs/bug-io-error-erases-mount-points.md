# A start during I/O errors erased the recorded mount points

Found by a model that tested the operator's tools.

**Symptom.** The only archive node's XFS disk shut down, and its agent restarted the node. After the unmount for the repair, an empty archive node started in the bare mount point. Transfers were answered `pruned`, and an unforced `drain` exited 0.

**Cause.** The check before a start skipped a mount point that it could not read, and the start then recorded a list without it.

**Fix.** Only a deleted mount point is skipped: an unreadable one, or one behind a dangling link, prevents the start. The new list is taken before the check, so a disk that fails between the two stays recorded. A node without a host uses the same check.

**Cost.** None, since such a node could not run.

**Test.** `TestStartOnAnUnreadableDiskKeepsTheMountPoints`.
