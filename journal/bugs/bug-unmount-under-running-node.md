# An unmount under a running node let `drain` give up the only archive

Found by a model that tested [the first fix](bug-mount-point-without-disk.md) on real processes.

**Symptom.** After `umount --lazy` of the only archive node's data directory or `history/`, an unforced `drain` succeeded, and accepted transfers were answered `pruned`. The same happened after the unmount of a bind mount, with the node stopped.

**Cause.** The host refused only an empty directory, but the node had written `peers` or new segments into the bare mount point. A running node took an unmounted `history/` for deleted segments. A bind mount within one device was not seen as a mount.

**Fix.** A node exits when a subdirectory stops being a mount point. The host accepts an ordinary directory in place of a disk only if it has files and was created after the last start. Linux's `statx` identifies bind mounts.
We rejected a marker file on the disk, because a wiped data directory would no longer be empty.

**What is left.** By reading: a running node of release 2 does not notice an unmounted `history/`. Bind mounts within one device need Linux 5.8.

**Cost.** Where creation times are not stored, a copy cannot replace a mounted disk unless it is mounted too.

**Tests.** `TestUnmountedHistoryDoesNotCountAsDeleted`, `TestOnlyANewDirectoryWithFilesReplacesAMountedDisk`. Mounting needs root, so bind mounts were checked only with the tester's script, which passes with all three triggers.
