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
