# The quarantine of a foreign history filled the logs' disk

Found by a model that tested the [quarantine of foreign history](bug-foreign-history-served.md). That change caused it.

**Symptom.** With `history/` on its own disk, an archive node copied a whole foreign history to the smaller disk of the logs. All nodes on that disk stalled.

**Cause.** `moveFile` copies between file systems, which suits only single damaged files.

**Fix.** A foreign segment is only renamed. If `quarantine/` is on another file system, it stays in `history/` under a prefix such as `0001-`. No release loads such a name, and a wipe deletes the file.

**Rejected.** A check of the free space would leave the foreign blocks in service.

**Cost.** The files occupy the history's disk until the operator deletes them, as on a single disk.

**Test.** `TestForeignSegmentsStayOnTheirFileSystem`.
