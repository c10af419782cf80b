# A state of 30,000,000 accounts

**Problem.** With 10,000,000 accounts a validator took 812 MiB, and each snapshot raised the p99. It held its own copy of the keys, the ledger, a second ledger in copied pages,
the snapshot's whole encoding, and half of all that again as room for garbage. It hashed every account in one burst, and the chain waited for that hash 64 blocks later.
The goal was 192 MiB plus 20 bytes an account, of which the ledger takes 16. [The keys](shared-keys.md) have their own entry.

## Keeping the state of one height

At 30,000 uniform transfers/s, 60,000 accounts change each second, and 30,000,000 accounts are 117,000 pages of 4 KiB. Four fifths of the pages change within 3 s.

| Option | Extra memory during a snapshot of 25 s | Verdict |
| --- | --- | --- |
| Copy pages on write, as before | 480 MB, all of it garbage afterwards | Twice the limit |
| Pages of 16 accounts | About 260 MB, and a second cache miss for each read | Not built |
| Freeze the array, and keep new values in a hash table | About 50 MB, and a second miss for each read | Not built |
| Write in place, and append the old values to an undo log | 36 MB, and nothing for a read | Chosen |

Each 16,384 accounts have their own log. One that reaches half the size of those accounts becomes a copy, so a hung disk cannot make it grow without a limit.
The array holds no pointer, so the memory limit gives it no room for garbage, and a collection does not scan it.

## The commitment

`go test ./internal/payments/ledger -run - -bench Pages -cpu 1`, in ns for an account, on an Intel Xeon with SHA instructions:

| Freezing | Hashing, no page changed | Hashing, every page changed | The earlier hash | Encoding for the file | Loading |
| --- | --- | --- | --- | --- | --- |
| 0.005 | 0.12 | 13.7 | 19.1 | 9.4 | 24 |

I expected to hash pages ahead of the snapshot, over the whole interval. Under uniform load they change again within seconds, so that work would be lost. The hashing is spread after the
snapshot's height instead, and a large state gets a longer delay until the block that carries the root. That is a parameter of the genesis, so stored chains keep their 64 blocks.

An additive hash of all accounts would need no pages, but four SHA-256 blocks for each transfer, on the main path. That is about what the pages cost off it.
A varint encoder without branches gained 4 to 9%, and was dropped.

## Writing

Writing only the changed pages needs either files that share pages, so that one bad sector damages all three snapshots, or slots of a fixed size in a recycled file, at 16 bytes an account instead of 6.
Under load every page changes anyway. So a snapshot is written whole, and the schedule bounds the cost instead: it is due after 3 bytes of blocks for each account, and an idle large
state waits 16,384 blocks. Snapshots thus write at most about twice what the blocks do. The same rule takes a small state's snapshot every 256 blocks at a high rate, where 1,024 left a joiner 400 MB of blocks.

The count of bytes is part of the state, so all validators choose the same heights, and a joiner finds many holders. A height without a snapshot has a zero hash in its carrier.

The hash and the write are separate passes, so that a slow disk does not delay the root. The write syncs every 4 MiB, so that no large sync delays the log's.

## Joining

A joiner checks each chunk of 1 MiB against the manifest that most peers offer, and then hashes the file's pages against the chain, without building a ledger. So a peer's wrong state costs one download.
Checking each page against the root on arrival would need the tree's inner nodes in the file, and was not built.

Three more things exceeded the limit during a join. The accounts file was downloaded into memory. The loader built three ledgers, one of them to recompute a snapshot whose blocks it could not have.
And 128 full blocks waited for their import, which a bound on their transfers now prevents.

## Measured

`scripts/measure_large_state.py`, with uniform senders and 3% double-spends, on an Intel Xeon with the data in memory (tmpfs).

| Accounts | Validators, cores, transfers/s | Peak private MiB (limit) | Shared MiB | Restart | A new node on an empty host votes after |
| --- | --- | --- | --- | --- | --- |
| 10,000,000 | 4, 3, 15,000 | 310 (382) | 381 | 1.5 s | 9.7 s |
| 30,000,000 | 3, 8, 30,000 | 595 to 619 (764) | 1,144 | 3.5 to 4.6 s | 21 to 25 s |
| 100,000,000 | 3, 3, 15,000 | 1,642 (2,099) | 3,814 | 10.5 s | 66 s |

The middle row has four runs, and the others one, which passed its audit. The new node fetched over loopback. `up` with 30,000,000 accounts took 21.6 to 24.8 s in five runs on 32 AMD EPYC cores, and 33.1 s in
the first on that virtual machine. Nearly all of it derives keys, at 13 µs each.

The p99 in ms of the seconds with and without a snapshot, at 30,000,000 accounts, in one run each:

| Validators, cores, transfers/s | Write rate | With | Without | |
| --- | --- | --- | --- | --- |
| 3, 8, 30,000 | 24 MiB/s | 214 | 211 | |
| 2, 1, 30,000 | 24 MiB/s | 1,696 | 1,052 | The core was saturated without a snapshot too |
| 2, 1, 30,000 | 12 MiB/s | | | It did not end within its 150 s |
| 2, 1, 20,000 | 12 MiB/s | 195 | 183 | The core was 81% busy, with a snapshot every 300 blocks |
| 3, 8, 30,000 | 12 MiB/s | 1,863 | 461 | A test suite took the same cores. The median seconds had 266 and 270, and the first of two snapshots stayed under 400 |
| 3, 8, 30,000 | 12 MiB/s | 153 | 152 | The same after that suite had ended, on a later build. Its audit passed |

A snapshot costs about a second of CPU in all, so it stays unnoticed only while the core has some room. No run used a real disk.

## Four validators that snapshot together

With 10,000,000 accounts, all validators hashed within 32 blocks and then wrote 60 MB within 4.8 s. On 150 one-core machines at 30,000/s, those seconds had a p99 of 600 to 1,055 ms, and the others mostly 320 to 550.

| Change | Effect | Cost |
| --- | --- | --- |
| Above 4,194,304 accounts, the schedule of 30,000,000: the hash has 96 blocks, and the step is 256 | A third of the hashing for each block. At 50,000/s a snapshot every 38 s instead of 19 | A start replays up to about 420 blocks. The longer undo log raised the private memory at 50,000/s from 300 to 348 MiB, of 382 allowed |
| A write takes 10 s, within 4 to 12 MiB/s | Half the rate of encoding and of disk writes | The log is pruned later, so no checkpoint may start meanwhile |
| Each sync drops the written pages from the cache | A validator cycles through 4 MiB, instead of touching 240 MB | A start and a download read the file from the disk |

They were timed only together, in one run each of 3 validators on six shared cores at 50,000 uniform transfers/s. The p99 with and without a snapshot was 233 and 220 ms before, and 226 and 224 after. The worst second with one fell from 347 to 257 ms.
A comparison with four validators on one core was useless, since the two networks settled at 9 and 16 blocks a second.

## Not done

The operator's commands still load every account. With 30,000,000, `audit` took 4.7 GB, `restore` 4.9 GB, `backup` 2.5 GB and an agent 2.4 GB, and `recover` took 44 s. All of them worked, as did `generate` and `snapshot save`.

## The rules in detail, at `f21ef4da`

### Snapshots

The state's hash is the root of a tree over **pages** of 256 accounts. A validator hashes only the pages that have changed, a share after each block, and a
later block carries the root. It then writes the whole state at 12 MiB/s, about 6 bytes an account, into a file that shares nothing with another snapshot.

A snapshot is due at each multiple of the **interval**. It is also due at a multiple of the **step** once the blocks since the last one have enough bytes.
`up` fixes these in the genesis. With `--snapshot-interval N`, snapshots are exactly N blocks apart, as in a network of release 3.

| Accounts | Interval | Step | Bytes of blocks | The root follows after |
| --- | --- | --- | --- | --- |
| Up to 1,000,000 | 1,024 blocks | 128 | 24 MiB | 64 blocks |
| 30,000,000 | 16,384 | 256 | 90 MB | 128 |
| 100,000,000 | 16,384 | 1,024 | 300 MB | 512 |

### Memory

A validator's private memory is at most 192 MiB plus 20 bytes an account, also while it joins. Each gap in an account's nonces adds to that, as do pools that an overload fills.

From 500,000 accounts on, a validator takes 160 MiB of that as soon as it votes, so that a peak in load causes no page faults. It does so only if its host has 480 MiB for each node, and neither `GOGC` nor `GOMEMLIMIT` is set.

The public keys take another 40 bytes an account, once for each machine. The first validator copies `accounts.bin` into shared memory that the kernel lets nobody change,
and each checks its hash at its start. So a change to the file cannot affect a running node. Validators share the copy if they run on Linux, as one user, in one PID namespace and with one genesis directory.

`up` and `add` refuse nodes that would exceed the memory of their host or its control group. A host with 4 GiB holds four validators with 10,000,000 accounts, or two with 30,000,000.
`audit`, `backup`, `restore`, `generate` and `recover` load every account themselves, which takes up to 160 bytes each.
