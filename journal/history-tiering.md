# Tiered history, the index and statements

## Problem

An archive node stored 96 bytes a transfer, so 32 GB lasted three hours at 30,000 transfers/s. A look-up read one bucket of every newer segment, 133 reads at 50 million
transfers and 2,700 at a billion. An account's statement meant downloading the chain.

The budget was 40 bytes a transfer of local disk with both indexes and the cache, with a goal of 24, and at most two reads of a store for a look-up.

## The index: bytes first

| Option | Bytes a transfer | Why not |
| --- | --- | --- |
| Whole rows under each of the two accounts | 25 to 45, estimated | Over the budget, and no header verifies a row |
| One key for each transfer and index, through the memtable | 3 keys, about 30, estimated | 90,000 keys a second to sort and compact, also for the hottest account |
| Keys that begin with the run | As below, and no compaction | A look-up seeks in every run, which is the old problem |
| One key for 1,024 accounts and a run | About 12 with uniform accounts, estimated | A look-up reads one value of every run |
| **Heights only, one key for each account and run** | Measured below | Chosen |

Only the last was built. A run is 24 MiB of blocks. It is sorted by a radix sort and ingested as one table together with the coverage, so there is no log, and a crash loses whole runs or nothing.

The first idea for nonces was one key for each account and run with its lowest and highest nonce. Nonces are used out of order, so those ranges overlap, and the number of keys to try
depended on the nonce window and on the rule version. Keys for *consecutive* nonces are disjoint by construction, and one seek is exact.

`go test ./internal/storage/index -run - -bench Index -index-transfers 25000000`, without cgo, on an Intel Xeon. CPU includes compactions and the random draws. One run each.

| Accounts | Bytes a transfer | CPU a transfer | Seek |
| --- | --- | --- | --- |
| Zipf(1.1) of 1 million | 5.8 | 0.93 µs | 22 µs |
| Uniform of 1 million | 20.8 | 3.9 µs | 26 µs |
| Uniform of 30 million | 26.6 | 4.9 µs | 25 µs |

So uniform traffic over 30 million accounts meets the budget on a long chain, and misses the goal. Compaction is 72% of that CPU time. Grouping accounts would help there, at the price in the table.

The unindexed tail was first planned as a run in memory that queries would also search. Scanning those blocks from the page cache takes about 8 ms, needs no second structure, and every node can do it
for itself, which spares the archive nodes the followers.

### What Pebble did that was not expected

- It panics if a directory's sync fails while it moves a marker, and calls `Fatalf` if the manifest cannot be written. A full disk would have ended the validator. The adapter and the logger record both as the index's failure instead. A test fails each write in turn.
- `Open` started a compaction and then waited for it, and so did `Close`. At 250 million transfers an archive had no index for 3 s after a start, and took 5 s to stop. A scheduler of our own grants nothing before `Open` returns, and a closing index fails the writes of tables.

## Tiering: headers stay

The history's proofs, ID lists, salvage and offline tools all read headers. If they had to reach a store, a slow store would delay a start, and a silent one would look like an unproven chain.
So a tiered segment is an ordinary sealed segment whose frames end after the header. All that code runs unchanged, and a block from a store is checked against a header that is already proven.
That costs 300 bytes a block: 0.6 a transfer at 500 transfers a block.

A version-1 header does not commit to its outcomes, so those blocks are not tiered.

| Question | Choice | Reason |
| --- | --- | --- |
| May one store alone hold a block? | Only with `--durable-store` | A node cannot tell a replicated service from a directory on one disk, so by default it needs two copies |
| When is an object read back? | When its segment is dropped, not after the upload | On an idle chain days lie between the two |
| Where is the list of uploads? | Nowhere: the stores' listings and the stubs | Another archive node or a backup writes there too. The key has the last block's ID, so a listing is checked by ancestry without a read |
| Where are objects cut? | After 16 MiB, at each multiple of 4,096 heights, and at any listed object | Archives that start at different heights write the same keys. Cuts chosen by a hash of the block's ID would have no bound on the size |
| What if every store lacks an object? | Its heights count as missing, and the stub stays | A backfill or the operator can bring it back. A store that does not answer changes nothing |
| The cache | A circular file with its table in memory | No sync, no recovery and one descriptor. It is cold after a restart |

The first measurement of cold look-ups was 0.8 ms at 25 million transfers and 2.2 to 2.5 ms at 250 million, which looked like the index. The profile gave the index 5%, and 53% to the first check of a stub's
parent links, which opened the file once for each header. A short chain has so few stubs that most look-ups found theirs checked. One checksum over the frames replaced that.

docs/performance.md has the present figures.

## The history of an ordinary validator

`go test ./internal/storage/store -run - -bench ThePeak -benchtime 1000x -cpu 1` on ext4, three alternating runs. The floor is one copy into the page cache, about 50 ns a transfer.

| Change | `Append`, ns a transfer | All CPU, ns a transfer |
| --- | --- | --- |
| Before | 154, 141, 160 | 230, 191, 240 |
| A count for each bucket, so that an insertion only stores | 111, 95, 108 | 211, 181, 192 |
| Dropping the pages 16 MiB behind | 106, 93, 105 | 181, 180, 196 |

In an earlier series, with other work on the machine, the counts gave 98, 95 and 198 against 148, 153 and 156: that run spent its time in the kernel's first touch of fresh pages.
A profile of 150 virtual machines gave 2.7% of a core to the same cause. The benchmark cannot show the gain of dropping pages, since it reaches its retention in two seconds and then reuses them anyway.

Reusing pruned files was rejected: it helps only after the retention is full, three minutes into a peak, and leaves valid old frames in a new segment.

Each block is still written twice, to the log and to the history. Pointing the history into the log's files would save about 80 ns a transfer, a quarter of a percent of a core at 30,000 transfers/s, and half of the
disk's writes. It would tie pruning, spare files, rival blocks and salvage together, and was not built.

## The audit

`audit --replay-all` indexed the chain's decisions in passes of two million, and read all of them in each pass, even with no answer to check: 120 passes over 250 million. It now indexes only the decisions of its answers.
Decoding JSON was 45% of its CPU time. With the faster decoder it replayed 4.6, 4.0 and 4.4 million transfers in its first 5 s on three cores, against 3.1, 2.6 and 3.0 million.

## Generating

`generate` decoded, executed and wrote on one thread. Each of those, the index and the upload now has its own. On 32 cores of an AMD EPYC, with 12 million transfers and three alternating runs,
it went from 0.58, 0.65 and 0.65 million transfers/s to 0.99, 1.00 and 0.96, although it now builds the index too. The audit of that chain went from 0.33, 0.40 and 0.39 to 1.35, 1.34 and 1.24.
Both figures include the other changes between the two builds.

What is left is signing: without it, three cores make 1.3 million transfers/s of a short chain, and 0.66 million of 250 million while other work ran. Taking public keys from the genesis instead of deriving them changed the CPU time
of 3 million transfers from 69, 72 and 72 s to 63, 62 and 71 s on a busy machine. One field inversion for a batch of signatures would save another fifth, and was not built.

## Half an hour at 30,000 transfers/s

Six or seven validators, the load generator and an S3 server shared three cores, under 5 joins, 4 drains, 14 restarts and 13 crashes. In samples two minutes apart the validators had 152 to 172 MiB of private memory, 42 to 60 descriptors
and at most 617 MiB of disk, and the archive node 141 to 183 MiB and 52 to 58 descriptors. Its disk grew to 739 MiB beside 4.5 GiB in the store. No transfer stayed pending, and an audit replayed all 53 million.

The run says little about latency. Compilers and tests used the same cores during most of it, and eight of its fifteen windows had a p99 over 1 s, up to 75 s. In a quiet window the server was paused for 90 s under
40 readers of old statements: the p99 was 325 ms, against 263 to 782 in the other windows below 1 s. Those readers filled the slots of all statements, so now only one read at a time waits for a silent store.

A fault test later found a third surprise of Pebble. It creates an empty log although logs are disabled, flushes it in the next `Open`, and repeats a failed flush at once. So a node that started on a full disk
spun and could not stop. The test that failed each write had only ever opened a new database.

## The rules in detail, at `f21ef4da`

### The index

An archive node indexes the heights of each account's transfers and of each nonce, in `index/`. A look-up is then one seek and one block read, however long the chain is, and every node
serves statements through it. `indexed_ranges` in the status lists the heights that it covers. The newest 24 MiB of blocks are not indexed yet, and are scanned.

No acknowledgement waits for the index. It is built again from the blocks if it is damaged, has another format, belongs to an abandoned chain, or you delete it while the node is stopped. Meanwhile, a
read that needs the missing part goes to another archive node, or gets 503. The index stops growing below 256 MiB of free space, and `warnings` says so.

### What an archive node does

1. It uploads each 16 MiB of blocks to every store, as an object that is named by its heights, its last block's ID and its hash. Archive nodes cut the same objects, and upload none that a store has.
2. It keeps its newest segments, up to three quarters of `--retention`. It replaces an older one by **stubs**, which hold the blocks' headers and their positions in an object.
3. It reads an old block with one request, checks it against the proven header, and caches it in the last quarter of `--retention`. It asks the next store only after a failure.
4. It lists the stores every 10 s, and reads their objects continuously at 4 MiB/s, which a cloud service may charge for. It writes a missing or damaged object again, from its disk or another store.

No other object is ever changed, and none is deleted. `tiered_ranges` in the status lists the heights that come from the stores. Blocks of rule version 1 always stay on the disk.

A new archive node reads each object to write its stubs and its index, and backfills only the other blocks. `snownet backup` to a store adds a snapshot and the newest blocks. Archive nodes upload no snapshot, so only a backup makes a store restorable.

### Faults

No acknowledgement waits for a store. `history_stores` in an archive node's status, `snownet status` and `snownet audit` name one that has a problem.

| A store | Effect |
| --- | --- |
| Takes over 1 s for a request | Only old reads wait. With several stores they go to the fastest |
| Is down, or takes over 4 s for a block | Reads go to another store or archive node, or get 503. If no store answers, `audit` exits 3 |
| Is full | Segments stay on the disk until enough stores have their blocks |
| Loses, truncates or alters an object | It is repaired from another copy. The warning stays for an hour |
| Has lost the last copy | Those heights are lost blocks: 503, and `audit` fails. The stub stays, so put the object back if you find it |

To replace a store, run `restart --all` with the old and the new one, wait until the new one has as many objects under `blocks/`, and run it again with only the new one.
