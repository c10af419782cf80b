# The quarantine kept last copies out of use

**Found by** the system test, which saw a stub quarantined after one injected EIO, and by reading `restart --resync --force`.

**Symptom.** A test failed every read of an archive's history for one scan. Afterwards the disk was healthy, and the node had no block: each segment had been salvaged from zeros and moved to `quarantine/`,
which no running node read. With `history/` on its own file system the move was a copy of the readable pages and a removal, so the blocks were deleted.
A forced resync of a forked archive moved its whole history there too, with every block below the fork.

A stub usually came back from its store. One whose object ends on an abandoned branch did not, since only an object's last block proves it.

**Cause.** An I/O error counted as damage, and the quarantine as final.

**Fix.** `BackfillFromQuarantine` is the last source of every backfill. It reads each quarantined segment or stub that overlaps a gap, again when the gap changes or after 30 s, and stores what the head's ancestry proves.
It changes no quarantined file. `MoveFile` removes only a file that it has read whole.

**Alternatives.** Leaving an unreadable segment listed would let peers prune their copies of blocks that a bad sector has destroyed. A second read before the salvage helps only against an error shorter than that pause.
Cutting a forked history at the fork needs that height, which is unknown while the node is stopped and its peers have pruned it.

**The other readers.** An unreadable log, key or snapshot is [renamed, and replaced from peers](bug-unreadable-log.md). An unreadable index is deleted and rebuilt, and an ID list is fetched again.
A store's read error removes nothing. An unreadable page of a mark or of `log/end` counted as absent at a start and was overwritten, which could hide a restored disk or a damaged last commit.
The log now becomes unverified first, so its peers check it before it votes.

**Cost.** Restored blocks take their space twice until the operator empties the quarantine. Restored blocks of rule version 1 are unchecked until the node has proven their outcomes again.

**Tests.** `TestTransientReadErrorLosesNoBlock` and `TestResyncOfAForkedArchiveKeepsTheSharedBlocks`.
