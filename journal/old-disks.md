# Old disks, damage and "pruned"

Four faults of release 1 had one cause: a node believed its own disk, or the silence of a peer.

## Detecting an old log

Two restored disks of six forked the chain when they started with the two nodes that had been down, since the only defence was the peers' memory of vote sequences. Logs cut in half made three nodes of five answer 404 for an accepted transfer that was still in their own history.

| Option | Verdict |
| --- | --- |
| Count the starts, inside and outside the data directory | A copy taken and restored within one run has the right count. Not built |
| Sync a mark with each commit | Exact, but doubles the syncs, which are the second largest cost on a small machine. Not built |
| Write the mark once a second | Misses the votes of the last second, and one vote is enough for a fork. Not built |
| **Write the mark after each fsync and before the acknowledgement, without a sync** | Chosen. Exact after any end of the process. After a power loss it is behind the log and never ahead, so a power loss cannot look like an old disk |
| File IDs alone | Blind to `truncate` and to a restore in place, and takes a legitimate move for a restore |

A power loss followed by a restore is the hole of the unsynced mark: the copy may be newer than the mark. File IDs close it. A log that is a copy is refused unless the mark says that the node stopped cleanly, or the mark is a copy too, which means that the whole network was moved. Device numbers change across reboots and are not used. File systems without creation times may renumber inodes at each mount, so there the check is off: a false alarm after a power loss would cost every key at once.

**Where the mark lives.** Beside the data directory, it would be restored with `nodes/n2`. A new field in the launcher's `node.json` would stop release 1's binary, which refuses unknown fields. The genesis directory is outside the node's own directory, moves with the network, and is known to every node, so the marks are there.

**One mark for each key**, not for each name. My first plan stored the key in the mark, and took a mismatch for a restore. But `recover` also opens data directories and may replace a key, and the node would then have discarded the key that the new epoch's roster names.

**The history check has a trap.** After a key is replaced, the history is legitimately ahead of the log, and `recover` opens each disk three times. Each open would have drawn another key. So the key's file records the history's height at its creation.

`TestCrashAtEveryOperation` now runs with a mark and fails on any alarm. It cuts the power at every write, sync and rename, twice in each run.

## A deleted data directory

An fsync succeeds on a deleted file. Each commit now compares the inode at the log's path with the open one: one `statx`. The link count alone would miss a directory that was moved away and replaced.

## One flipped bit

Release 1 quarantined the whole segment: 751 blocks on the only archive.

| Option | Verdict |
| --- | --- |
| A set of damaged blocks in each segment, repaired in place | Needs its own persistence, its own repair path, and further ones for a damaged index, table or open segment. Not built |
| **Copy the intact frames to new segments** | Chosen. The damage becomes an ordinary gap, which survives restarts and which backfill fills. It handles every part of the file alike, and costs one copy of at most 32 MiB |

Backfill used to stop at the first block that no peer held, so a new archive node would never have copied what lay below a lost block. It now skips such heights, and lets peers confirm the next block.

## Pruning above the snapshot

With a 4 MiB retention, peers pruned the blocks after their newest snapshot, and a restarted node could never catch up. Refusing small retentions fails because the size of a snapshot interval depends on the load. Pruning now stops at the newest snapshot whose hash is in the chain. Keeping one more interval would help a slow download, but is 850 MB with full blocks.

## "Pruned" needs every holder's answer

Release 1 said `pruned` if the peers that answered lacked the transfer, so an archive's restart turned accepted transfers into a final `pruned`.

| Who must answer | Verdict |
| --- | --- |
| The archive nodes in the address book | It keeps a drained node for 10 minutes, and forgets a stopped one after 10 minutes: wrong both ways |
| The archive nodes in the roster | A stopped one is evicted, and its disk still exists |
| **The archive nodes that this node or a replying peer has seen as members, and has not seen leave** | Chosen. Lists are used for one look-up and never merged, so a stale list cannot spread. A name expires after seven days, in case the node skipped its leave by a snapshot |

A node that lacks a block used to answer 410. Since that must now mean "gone", it fetches the block from a peer; 503 would never have ended.
