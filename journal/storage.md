# Storage

The budget: every vote, lock and acceptance waits for one fsync; log, history and index together get about 1.5 µs of CPU a transfer; a validator has 512 MiB of memory and 1 GiB of disk; an archive must answer look-ups among 50 million transfers.

All figures are from one 32-core AMD EPYC virtual machine with ext4 and a load average of 14 to 26 from other work, which is why the runs differ so much.

## Torn tail or damage

A torn tail must be trimmed silently. Damage to an acknowledged record must cost the validator its key, because it may have lost a vote. Both look like a bad checksum.

| Option | Verdict |
| --- | --- |
| One checksum for each record; damage if a valid record follows | Wrong: the pages of one unsynced batch reach the disk in any order, so a power loss would look like damage |
| One frame for each commit; damage if a valid frame follows | Right except for the last commit, whose damage is trimmed silently |
| A second fsync for a commit pointer | Exact, but doubles the wait of every vote. Not built |
| **An empty frame, written after the fsync and not itself synced** | Chosen. It costs one small write, and survives everything but a power loss |

The first sketch appended the next commit after that marker. That fails on paper: a power loss can drop the marker's page and keep the next commit, which reads as damage. So the next commit overwrites the marker.

History is not synced for each block, so there a later frame proves nothing. Putting "the length that was durable when this frame was written" in every header covers both files with one rule and one scanner.

Losing the newest segment file looked exactly like a shorter log. So a segment now ends with a marker that is synced after its successor exists. Losing the oldest is found from the base height in the next one's name.

## Making fdatasync cheap

An append changes the file's size, so its fdatasync also commits the file system's journal. `fallocate` leaves unwritten extents, whose conversion needs the journal too, and segment recycling helps only after the first snapshot; neither was measured. Instead, a commit that passes the end of the file writes zeros ahead, under its own fdatasync.

`BenchmarkStoreBlock/log`, 1,000 blocks of 500 transfers, three commits a block, three alternating runs:

| Zeros ahead | Median a block, µs | p99, µs | CPU a transfer, ns |
| --- | --- | --- | --- |
| None | 888, 946, 829 | 1,259, 7,954, 1,597 | 1,083, 1,235, 1,000 |
| 64 KiB | 681, 796, 893 | 1,090, 1,841, 1,543 | 715, 1,258, 1,028 |
| **256 KiB** | 466, 430, 686 | 2,224, 1,790, 1,630 | 839, 587, 876 |
| 1 MiB | 489, 614, 479 | 6,093, 6,823, 5,849 | 877, 1,082, 730 |

256 KiB cuts the median by 17 to 55%, and 1 MiB triples the tail for no further gain. The cost is that most of the log's bytes are written twice. These runs had one writer; many validators on one disk were not compared.

## The index

| Option | Verdict |
| --- | --- |
| A Go map of all nonces | At least 800 MB of keys at 50 million. Not built |
| Pebble | Compactions rewrite keys that never change, and pruning needs a delete for each. Not built or measured |
| A sorted run and a Bloom filter for each segment | 10 bits a key is 62 MB of memory at 50 million, and sealing needs a sort. Not built |
| **A fixed-size hash table for each segment, written out as it is** | Chosen |

An entry is four bytes: a 16-bit fingerprint and the block's ordinal. A hit reads the whole block, which confirms the key and is covered by the block's checksum. The table lives in its segment's file, so pruning and quarantine are one operation each.

No filter is needed, because the ledger already knows whether a nonce was used. Only retries and conflict losers reach the index, and those are mostly recent.

| At 50 million transfers, page cache warm, one run | |
| --- | --- |
| Recent, random and absent key | 93, 232 and 169 µs |
| Open | 22 ms, 2.8 MiB of heap |

Even a recent hit takes 93 µs, since it decodes and hashes the 44 KB block. Reading one transfer directly would be faster, but needs a second decoder for a path that runs about 150 times a second across the network. A cold cache was not measured.

Appending costs 568, 521 and 319 ns of CPU a transfer in three runs of 3,000 blocks, background syncs and sealing included. With the log that is 0.9 to 1.45 µs. Sealing runs on another goroutine. The slowest single append took 10.3, 11.6 and 4.9 ms while appending flat out, at over 400 times the reference rate; the cause was not traced.

## Backfill

Backfill learns blocks newest first, since each is checked by its child's parent hash. Buffering a segment to write it in ascending order would hold 32 MiB and lose it on a restart. So a segment simply has a direction. A snapshot install and a quarantined segment then need no code of their own: both leave a gap between segments.

## Bounding the log in bytes

The log was pruned every 1,024 blocks, and a height can hold several rival blocks of 360 KB. A soak test reached 1,605 MiB against a budget of 1 GiB.

| Option | Verdict |
| --- | --- |
| Prune the history harder while the log is long | The log alone can pass 1 GiB. Not built |
| Rewrite old segments without the blocks that lost | Leaves 370 MB of accepted blocks to replay, and needs a new crash-safe rewrite. Not built |
| Let the chain schedule snapshots by bytes | Rival blocks are not part of the chain, and it changes the protocol. Not built |
| **A local snapshot, or checkpoint, once the log passes 128 MiB** | Chosen. It uses the existing file format and pruning rule, so nothing above the accepted height is removed |

A checkpoint must not replace the scheduled snapshots that peers download, so it is retained separately. None is taken in the 64 blocks after a scheduled snapshot, since a node that restarted from there could not compute the hash that is due.

Three validators in three emulated sites, `--proposers 3 --archive 0`, 1,000,000 accounts, 45,000 transfers/s offered for 170 s. One run each, side by side, at a load average of up to 165. Sizes are the peaks of samples taken every 250 ms:

| | Log, MiB | Data directory, MiB | Accepted a second | Restore after `fault kill` |
| --- | --- | --- | --- | --- |
| Before | 921 | 1,346 | 35,271 | 6,978 ms |
| With checkpoints | 141 | 655 | 34,567 | 266 ms |

The restore time depends on where the kill falls. After another run with checkpoints it was 901 ms.

## Restart time

`BenchmarkRestart` has 1,000,000 accounts and 1,023 blocks of 800 transfers in the log. The guess was that the snapshot or the index would dominate. It was block decoding: each logged block was hashed and parsed three times, to open the log, to replay it, and to compare it with the history.

Opening now decodes only headers, since the frame's checksum covers the rest. The comparison with the history reads one frame header and compares checksums, and reads the block only if they differ. One thread, warm page cache, three alternating runs, in ms:

| Step | Before | After |
| --- | --- | --- |
| Open the log and the history (the first change) | 251, 207, 228 | 122, 139, 129 |
| Hash the accounts | 36, 32, 32 | 31, 32, 32 |
| Load the snapshot | 36, 33, 35 | 33, 29, 31 |
| Replay (the second change) | 511, 463, 547 | 288, 364, 370 |
| All, with closing | 837, 737, 845 | 475, 568, 563 |

Real processes, two on a core beside a loop that takes about half of it, 59 MiB of log, files dropped from the page cache, three alternating runs: the slowest of four nodes served 2.4, 3.6 and 2.4 s after its start before, and 2.0, 2.5 and 1.9 s after.

Execution is now over 40% of the replay. More frequent checkpoints would shorten it in proportion, but each costs a snapshot's work while the network is healthy, so the threshold stays above what the reference load logs. A slow disk was not measured.

## Recovery

Writing a snapshot of the recovered state to each survivor was rejected: it would be at a height that no block commits to, so peers could not check it. Instead each survivor's log gets the missing blocks and the epoch's first block as one commit, which is atomic, and the node executes them as after any restart.

There is no progress file. The rule "copy the longest chain to the survivors, and add an epoch only if its roster lacks a quorum of disks" finishes an interrupted run and makes a repeated one harmless. It missed one case, a first attempt whose only written disk is unreadable at the second, so `network.json` now reserves the epoch number (see [the safety review](safety-review.md)). That still missed a second attempt from another operator's directory, so each survivor's host records the number too.

The first version stopped a healthy network before finding that nothing was lost. It now looks for a serving quorum first.

## Generating a chain

One goroutine draws payments, a goroutine for each block signs them, and one executes and stores the blocks in order. 50 million transfers took 58.7 s and 18.7 minutes of CPU, 22 µs a transfer, in one run. `up` of six nodes on that chain took 0.5 s, and `add` 4.2 s, without load.

The chain is built in a staging directory. Writing straight into a node would let an interrupted run be followed by `up`, with the other nodes at the genesis and free to accept a different chain. Archive nodes get hard links, since three copies would take 14 GB.

With `--hosts`, one agent stages the chain, so the history never crosses the operator's link, and a one-machine network runs the same three tasks in its own process. The other validators get a minimum backfill height: at 64 MiB each, 2,000 of them would download 125 GiB just after `up`. `--disable-backfill` was rejected for that, since such a node could never become an archive.

The first version sent the snapshot to every host inside a JSON call: 8 GB from the operator's machine for 1,000 hosts. It also failed for as long as one host was down. The snapshot now travels host to host like the accounts, and up to 10% of the nodes may stay at the genesis, which is too few to accept another chain. One run each, on loopback:

| Run | Result |
| --- | --- |
| 50 million transfers, 11 agents, 12 nodes, 6 cores at the lowest priority, one agent killed during generation | 192 s, one node skipped. With that agent restarted, `up` took 0.7 s, and `audit --results` passed in 10.5 s |
| 200,000 transfers, 100,000 accounts, 148 agents, 2,000 nodes, not started | 10.2 s |

Signing was not made faster. The large gain would come from related nonces, which reveal the accounts' keys.

## Do the tests notice?

The crash test fails every operation after the Nth, for every N, keeps 0%, 50% or 90% of the unsynced sectors and names (or all of them, still unsynced, as after SIGKILL), and crashes again during the restart. It passed on its first run, which proves little, so eight bugs were planted in turn. All were caught.

| Removed | Caught by |
| --- | --- |
| The commit's fdatasync | Crash, full-disk, failed-sync and sync-count tests |
| The directory sync for a new log segment | Crash and full-disk tests |
| The history sync before a snapshot | Crash, full-disk and failed-sync tests |
| The marker after a commit | Damage at every byte |
| The sync of the previous log segment on opening | Crash test |
| The sync before a rename | Crash, full-disk and key tests |
| The history's directory sync | Crash and full-disk tests |
| The directory syncs on opening | Crash test |

## The rules in detail, at `f21ef4da`

### Storage

Each validator has one data directory, which one process at a time may open. `snownet status --json` gives its path.

| Path | Holds | Synced | Size |
| --- | --- | --- | --- |
| `label`, also in `log/`, `snapshots/` and `history/` | Whose data this is | At once | About 230 bytes each |
| `log/identity` | The validator's key, and whether a migration is complete | At once | 41 bytes |
| `log/NUMBER-BASEHEIGHT.log` | Blocks, votes, locks and acceptances since the newest snapshot | Before anyone hears of them | 8 MiB segments; about 45 MB a snapshot interval at 5,000 transfers/s. Pruned at each snapshot or checkpoint |
| `log/end` | The log's length and a copy of its last page | With each commit, start and new key | At most 13 KiB |
| `log/NUMBER.spare` | Pruned segments, which later ones overwrite | | At most eight |
| `snapshots/HEIGHT.snapshot` | The encoded state | At once | The newest three, and at most one checkpoint |
| `snapshots/HEIGHT.partial` | A snapshot download, which resumes after a restart | When complete | At most one |
| `history/HEIGHT.DIRECTION.open`, `.sealed` | Accepted blocks, their outcomes and an index by (account, nonce) | About every 2 MiB, before a snapshot, and after each batch of a backfill | 96 bytes a transfer, up to `--retention` (512 MiB); all of it on an archive node |
| `history/HEIGHT.ascending.stub`, `stores`, `cache` | The headers of blocks that are in history stores, those stores' URLs, and the blocks last read from them | At once; the cache never | 300 bytes a block; a quarter of `--retention` |
| `index/` | An archive node's index, a Pebble database | With each 24 MiB of blocks | 6 bytes a transfer at the reference load, and up to 27 with uniform accounts |
| `history/HEIGHT.ids` | The ID lists of 65,536 heights. A damaged list is derived or fetched again | At once | 32 bytes a block |
| `history/checked` | The heights of rule version 1 whose outcomes are proven | At once | 16 bytes a range |
| `origin` | The file's own ID, by which a copy of the directory is recognized | At once | 73 bytes |
| `peers`, `archives` | The peers' addresses; the names of the archive nodes, and whether this is one | After a change | Grows with the network |
| `diverged` | Why the node's chain is not the network's | At once | Present only then |
| `invalid-proposals` | The last invalid block of up to 16 proposers, for a rollout's check | Within 2 s | Present only after one |
| `quarantine/` | Damaged, unreadable and forked files | | Until you delete them. Keep them while the history has a gap |

A commit to the log is one synchronous write, which on Linux bypasses the page cache if the file system allows it. A sync of `log/end` follows before any acknowledgement. A repair from that file never overwrites a valid commit.

A restart loads the newest snapshot and replays the log. The replay also restores any history that was not synced.

Whatever the retention is, a node keeps every block above its newest snapshot whose hash is in the chain, since a peer needs those blocks to catch up. That is up to one interval and the delay of its hash, or about 25 MB at 5,000 transfers/s.

Each snapshot prunes the log. If full or rival blocks take the log 128 MiB past twice the bytes between snapshots before the next one is due, the node stores a **checkpoint**: a snapshot of its accepted state that it does not offer to peers. Votes, locks and blocks above that height stay in the log.

### Disk space

`snownet restart SELECTOR --retention SIZE` changes how much history the nodes keep. A node prunes to a lower limit soon after it starts, and grows into a higher one. It exceeds the limit for blocks that no archive node has.

At 5,000 transfers/s an archive node grows by about 1.8 GB an hour, or by 0.12 GB with history stores. `disk_full_in_seconds` in its status forecasts when its file system is full, and the status has a warning once that is less than a day away. The forecast uses the growth of the node's own history over the last ten minutes, or that of the whole file system if it is faster and the node has run that long.

A node divides its limit on open files: clients get three eighths (at most 4,096), peer streams a quarter (at most 1,024) and peer handshakes a sixteenth (at most 256) in each direction. The rest stays free for its files. It keeps only its newest 24 history segments open, however long the chain is.

### Crashes, damage and a full disk

| Event | What the node does |
| --- | --- |
| Crash or power loss | Trims the unacknowledged tail of the log and starts. Everything acknowledged is there |
| Damaged, unreadable or missing log segment, or damaged or unreadable key | Logs the file and offset, moves the whole log and the key to `quarantine/`, catches up from peers and joins as a new validator |
| Damaged or unreadable history segment or stub | Keeps the intact blocks, quarantines the file, and fetches the others from peers. It reads the file again every 30 s while they are missing, since a read error may pass. Until then they are lost blocks |
| History of another network or of an abandoned chain | Withholds it, and quarantines it once it is refuted. Blocks that the chains share return from there |
| File to quarantine on its own file system | May leave it there under a prefix such as `0001-`, until you delete it |
| Restored, truncated or otherwise old log | Keeps its data, and joins as a new validator. See Old disks |
| Label deleted or exchanged, or log, key or newest snapshot deleted, moved, replaced or overwritten, while the node runs | Stops. It checks the log's file before each acknowledgement, and the other files every 2 s |
| Older snapshot deleted while the node runs | Stops offering it to peers within 2 s |
| History segment deleted while the node runs | Removes its heights from `history_ranges` within 2 s, and treats them like any other gap |
| Snapshot in another release's encoding, as after a rollback | Downloads a snapshot, or computes it again from the blocks. It keeps its key and its log |
| Wrong snapshot of a faulty release, after a rollback | At each start, computes its newest snapshot again from the previous one unless a stored block carries its hash, and replaces it if it is wrong. If the chain contradicts the previous one too, the node waits for a peer's snapshot or an archive node's blocks. `recover` makes the same check |
| Log that continues another branch than the newest snapshot | Treats the log as damaged. If the log ends below that snapshot, the node quarantines its segments when it prunes them |
| Damaged snapshot | Quarantines it. If any block in the log does not extend an older one, the log counts as damaged too |
| No log beside its label | Takes a new key, since the old key's votes are lost |
| Full disk | Acknowledges nothing that is unwritten, and resumes when space is freed |
| Failed fsync | Stops, since the kernel may have dropped the data. The next start rewrites whatever is not known to be synced |
| File of another format version | Refuses to start, and leaves the file as it is |

### Limits

The [journal](storage-formats.md) has the files' formats and the cost of each write.

- The log's length is checked once a second, so it passes 128 MiB by what arrives until the checkpoint is stored. Under overload with `--proposers 3` it reached 141 MiB, and the data directory 655 MiB.
- A look-up reads one bucket of each segment that is newer than its answer and that no index covers: at most 16 with the default retention.
- A node that is not an archive keeps only its newest 16 MiB of blocks in the page cache, so a peer that is further behind makes it read its disk.
- An archive node verifies its history's checksums continuously at 4 MiB/s, and its newest 512 MiB in a second scan at that rate. It can repair a block only while another node has it, so old history needs two archive nodes. Other nodes find damage when they read it.
- The disk must honor fsync, and a write must leave the other bytes of its sector intact.
