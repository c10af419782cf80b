# A host that could write no file blocked `down`, `drain` and every rollout

Left open by [an earlier fix](bug-full-copy-on-write-disk.md). A model reproduced it with a file size limit of 0 on an agent, and with a read-only mount.

**Symptom.** `down` exited 1, and the agent started its node again once it could write. `restart --all` failed at that node each time, on a read-only disk with the announcement of its whole batch. `drain`, the way out, failed too.

**Cause.** A stop, an announcement and a drain each wrote a file in the node's directory.

**Fix.** A stop that cannot write the record deletes a marker that the start created. `drain` treats such a node like one that was started by hand: it announces it on the other hosts, and asks it through its API or waits for its eviction. The rollout then finishes. Until then it still fails at that node, which cannot start.

Another testing model found the same failures on a full XFS, which creates no file. There `host remove` also failed, because the host could not record the drain. It now accepts the directory's record for a stopped node. On a read-only disk it then failed to delete the files. Once all its checks have passed, it now leaves them and says so, as for a silent host.

**What cannot be done.** A read-only disk can record no stop, so `down` exits 1 there (the expected failure `down-on-read-only-disk`). The agent keeps the stop in memory and writes it once it can, which covers a remount. That does not survive the reboot that usually repairs such a disk, so an exit status of 0 would be false. A one-machine network without any write accepts no block, and so cannot change its roster.

**Cost.** One empty file for each node, and one more call to the hosts of each drain. A full ZFS was not tried.

**Tests.** `TestStopOnADiskThatRefusesEveryWrite`, `TestHostIsUninstalledAlthoughItCouldNotRecordTheDrain` and `TestNodeDrainsAlthoughItsHostCanWriteNoFile`.
