# Deleting a copy of a network erased the original's linked genesis

Found by a model that tested the [protection of linked data](bug-copy-deletes-linked-data.md).

**Symptom.** `genesis` was a symbolic link. `down --delete` in a `cp -a` copy exited 0 and erased the original's genesis, and its chain too if `nodes` was also a link.

**Cause.** Deletion followed the link. The check for shared data told a copy from its original by their genesis directories, which were the same.

**Fix.** The check compares root directories. Deletion only unlinks a linked `genesis`, `snapshots`, `releases` or `leases`, and a copy keeps the original's marks. A refusal by the local host gives its cause instead of advising `--force`, which does not apply to that host.

**Cost.** The files behind those links outlast the network, and the next network needs new links.

**What was left.** A copy that shared only `genesis` [still took the original's marks](bug-copy-takes-linked-marks.md).

**Tests.** `TestDeletingACopyKeepsTheLinkedHostFilesOfTheOriginal`, `TestCopyWithALinkedGenesisRefusesToDeleteSharedNodes`.
