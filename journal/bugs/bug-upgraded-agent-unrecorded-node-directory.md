# An upgraded agent did not record a mount at `nodes/` or `nodes/NAME`

Found by a model that tested recent fixes.

**Symptom.** Release 2 had started the only archive node, and its agent was upgraded. After a reboot without the disk of `nodes/NAME`, `up` created the node again, empty, and transfers were answered `pruned`.

**Cause.** A status recorded only the mount points in the data directory. Only a start recorded the [other two](bug-unmounted-node-directory.md).

**Fix.** A status records those too.

**Cost.** A few more `stat` calls for each status, until this release has started the node.

**Test.** `TestStatusRecordsAMountedNodesDirectoryThatAnEarlierReleaseDidNot`.
