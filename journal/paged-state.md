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

## Not done

The operator's commands still load every account. With 30,000,000, `audit` took 4.7 GB, `restore` 4.9 GB, `backup` 2.5 GB and an agent 2.4 GB, and `recover` took 44 s. All of them worked, as did `generate` and `snapshot save`.
