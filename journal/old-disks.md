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

## The rules in detail, at `f21ef4da`

### Old disks

A validator that has forgotten a vote could cast a conflicting one. So at each start a node checks that its log is complete. If it is not, the node takes a new key, keeps all its data and gives the evidence in its status. The old key then counts in no quorum, and the new one votes once a quorum of the other validators has admitted it. If too few of them are left, `snownet status` says so, and `snownet recover` continues the chain.

The checks use a **high-water mark**: the end of the log, which the node writes outside the data directory before each acknowledgement. It is in `marks/NAME/` under the genesis directory, or beside the data directory if that is read-only. `snownet node --mark-directory` chooses another place. Leave the marks out of a node's backups.

| At the start | Key |
| --- | --- |
| The history has a block that the log has not accepted | New |
| The log ends before its mark | New |
| The node has since served as a member under another key | New |
| The node had not stopped cleanly, and its log is a copy while its mark is the original | New |
| The data directory is a copy, and its mark is missing | New |
| The node stopped cleanly, and its data directory was then moved or copied | Kept |
| The data directory was moved or copied together with its mark, as with a whole network's directory or a machine's backup | Kept. A copy is unverified |
| The log's last page is damaged or truncated, and `log/end` covers it | Kept, and the page is repaired |
| The log ends before `log/end`, and cannot be repaired | New |
| The log ends in a torn frame: the file ends within it, or its last sectors are zeros that do not begin exactly at its last 4 KiB page | Kept |
| The log ends in any other invalid frame, and `log/end` does not show that it was unacknowledged. Or that file or the mark is unreadable | Kept, and unverified |
| A crash or power loss. The mark is synced only at a start and a stop, so it may be behind the log, but never ahead | Kept |
| The directory has never had a mark | Kept, if it passes the first check |

A copy is recognized by its inode number and creation time, so those two checks need Linux and a file system that stores creation times, such as ext4, XFS or Btrfs. A running node locks its mark, so a copy of its data directory cannot start beside it.

A node with an **unverified** log votes only once every member has answered it, or enough members with checked disks that each quorum contains one. If no such member answers, all its bootstrap addresses, and up to nine peers outside its roster that it hears, must state a height that is not ahead.

An agent that starts a node by itself sets `SNOWNET_AUTOMATIC_START=1`, as should any other supervisor. The addresses may then be as old as the log, so the node waits for a member with a checked disk, or for an operator to restart it.

The file `KEY.unverified` beside the mark keeps that state across restarts. So start all nodes of a copied network. The status names the silent ones, which include any whose data was wiped, and `snownet recover --force` continues without them.

Nothing on a machine reveals a restore that keeps the files' identities, marks included, such as that of a virtual machine's snapshot. The quorums leave slack for a tenth of the roster, and one peer that heard the node's later votes keeps it from voting from its first answer on. The node waits only briefly for that answer: 700 ms of one-way delay can be too slow. So start the other nodes before the restored ones, and restore disks without memory: a process that resumes with its old clock votes until such a peer has answered twice.

Each node stores that evidence in the file `receipts` beside its mark, 64 bytes for each member. It overwrites the file every 100 ms, plus 100 ms for every 100 members, and syncs it every 5 s and when it stops. A failed write is logged, and a damaged entry is skipped.
