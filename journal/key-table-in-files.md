# The key table in files

**Problem.** Every opening and key replacement stayed on each validator's heap. One funded account can cause about 6,050,000 of them:
1,000,000 openings, 4 replacements for each, and the shared pool. Whoever has the genesis keys can add 4 for each of those accounts.

**Where the memory went.** A change took 160 live bytes: an 80-byte record, the slack of its slice, and one or two maps. The heap
may exceed its live size by half, and a growing slice exists twice. An opened account takes 16 more in the ledger.

| Option | Verdict |
| --- | --- |
| Count it in `up` | Four validators would not fit 4 GiB with any number of accounts |
| Smaller records | The snapshot's 72 bytes are needed to answer retries, so this gains at most half |
| A genesis limit on replacements | Release 4 would ignore it and diverge, existing networks would stay exposed, and a client could block the replacement of a leaked key |
| Refuse at the API | Each entry node may hold 16,384 pending changes, so the excess grows with the roster |
| Read the records with `pread` | One check of a key may read 1,024 records. Chosen in the end, with a cache |
| Map unnamed files in the data directory | Chosen first, and measured below. It [gave wrong answers and hung the process](bugs/bug-key-table-trusts-disk.md) on a faulty disk |

The files are a cache, rebuilt from the snapshot at each start. Each of the six arrays keeps 4 MiB on the heap, so a network with
under 49,000 changes never uses them. The nonce index uses linear hashing, because a rehash would stop a commit.

The ledger's 16 bytes remain private. `up` and `add` count 40 for each possible opening, and `up` lowers the default of
`--max-opened-accounts` until that takes at most half of each host's spare memory. Release 4 obeys that limit.

## Measurements of the mapped files

One validator with 100,000 accounts shared one core with its client. There was one run of each build. Sizes are in MiB, 8 s after each round.

| Changes | Private, before | Private, after | Mapped, after | Seconds for the round, before and after |
| --- | --- | --- | --- | --- |
| 1,000,000 openings | 278 | 103 | 93 | 157, 156 |
| 2,000,000 | 504 | 105 | 184 | 135, 133 |
| 3,000,000 | 630 | 124 | 272 | 122, 118 |
| 4,000,000 | 880 | 119 | 360 | 125, 121 |
| 6,000,000 | not run | 118 | 536 | 132 |

The peak of private memory was 1,435 MiB before, in the fifth round, and 133 MiB after. At 6,000,000 changes a new node joined with 84 MiB,
a killed one restarted, and `audit` passed. No run was short of memory, so the speed while the kernel reclaims the pages is not measured.

`BenchmarkOpenedAccounts`, alternately on a busy machine, with the arrays on the heap:

| | Before | After |
| --- | --- | --- |
| An opening | 1.77, 1.76, 1.61 µs | 1.32, 1.44, 1.20 µs |
| A transfer between opened accounts | 1.03, 1.08, 1.11 µs | 1.76, 1.60, 1.52 µs |

## What remains

- A change takes about 96 bytes of disk, which `status` does not count in the node's size, beside 72 in each snapshot.
- If no file can be created, as on a full disk, the table grows on the heap, and the node logs that. A data directory on tmpfs gains nothing.
- `up` estimates 20 MiB for a validator with 100,000 accounts. Under 12,000 plain transfers a second, one took 89 MiB.
  Counting the 192 MiB that load can take would refuse 60 local validators on any machine below 12 GiB.
