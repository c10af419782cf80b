# Executing a transfer near the memory's limit

**Problem.** Every validator executes every transfer on its main path, and four share a core. At 50,000 transfers/s, 0.5 µs is a tenth of that core.
The roofline is three cache misses, or 0.3 µs if they are taken one after another: the sender, the receiver, and their write at the commit. Misses that overlap cost less.

`go test ./internal/payments/ledger -run - -bench Pipeline -cpu 1 -benchtime 1x` executes blocks of 3,000 on two undecided ancestors, in four ledgers that take turns.
The first benchmark had none of that, and its ordered nonces showed 0.1 µs. But clients send to all validators, so a busy account's nonces arrive out of order.

Each row adds one change. The figures are ns for a transfer, in one run each on a shared Intel Xeon with 1,000,000 accounts:

| | Zipf, in order | Zipf, up to 2 blocks late | Zipf, up to 60 blocks late | Uniform | Bytes allocated, Zipf |
| --- | --- | --- | --- | --- | --- |
| Before | | 542 | | 460 | 157 |
| A flat array, accounts loaded in one pass, nonces in words, reused buffers | 105 | 212 | 781 | 177 | 17 |
| A cache of recent nonces as bits | 103 | 153 | 252 | 181 | 3 |

With 30,000,000 accounts, the first change took Zipf from 865 to 248, and uniform senders from 992 to 188. Its four parts were not timed separately.

Both changes together, in three alternating runs on a busy machine:

| Accounts, senders | Before | After |
| --- | --- | --- |
| 1,000,000, Zipf in order | 283 to 374 | 110 to 139 |
| 1,000,000, Zipf 2 blocks late | 564 to 738 | 143 to 212 |
| 1,000,000, Zipf 60 blocks late | 1,398 to 1,623 | 253 to 286 |
| 1,000,000, uniform | 556 to 814 | 177 to 248 |
| 30,000,000, Zipf 2 blocks late | 748 to 765 | 163 to 171 |
| 30,000,000, uniform | 935 to 982 | 184 to 190 |

## What each change removes

- **Look-ups.** A transfer probed the overlay's table about eight times, and its ancestors' for each new account. Now one loop gives each account its position, one loads them all so that
  the misses overlap, and one for each ancestor overwrites them. The rule's calls use those positions.
- **The page table** of the copy-on-write array was a second miss. The [undo log](paged-state.md) made it unnecessary, and the array asks for huge pages.
- **The tree of gaps** was searched twice for each late nonce. An overlay now loads the state of 64 nonces at once.
- **Rewriting that tree** was half of a backlog's cost, since nearly each transfer unpacked and packed a chunk of 32 ranges. On 600 validators it made an overload feed itself.
  Most gaps close within seconds, so the ledger keeps recent nonces as bits, and forgets an account's when its last gap closes. Only what stays open reaches the tree: at a limit of the cache, or in a snapshot's copy.

## Uniform senders on saturated machines

On 150 machines at 50,000 uniform transfers/s, searches in undecided ancestors took 12% of a validator's time, the commit 6%, and reading keys for the verdicts' digests 6%. The first grows with the number of undecided blocks, so it feeds an overload.
The filter in front of each ancestor had one bit for an account, and passed an eighth to a quarter of the absent ones, each to a cache miss.

`BenchmarkPipeline` with 30,000,000 accounts, in ns for a transfer. The three builds ran at the same time on a busy Zen 5 machine, three times each:

| | Uniform | Zipf |
| --- | --- | --- |
| Before | 588, 611, 675 | 313, 433, 462 |
| A Bloom filter with three bits in one word, of twice the size | 452, 360, 386 | 395, 321, 419 |
| Also: a commit loads 128 accounts before it writes them | 373, 368, 399 | 298, 281, 439 |

The second change is within the noise here. It stays because the profile of those machines had twice as much time in the commit's load as in the same load of `Prefetch`, which has its own loop.

A temporary benchmark read and hashed 32 random keys at a time from 400 MB, twice for each variant. Collecting the pointers first took a key from 223 and 230 ns to 189 and 183, and was kept.
Huge pages gave a further 35 to 45 ns. They were not built: a sealed `memfd` needs `MADV_COLLAPSE` and an aligned mapping for them, to save 0.2% of a core at that rate.

## Late nonces in an overload

On 600 validators that were offered 130,000/s, execution and commit took 0.9 µs for a transfer, against 0.3 µs at a steady 50,000/s. That was two thirds of the extra CPU time of the overload.
An overload serves recent transfers first, so most nonces are many blocks late. Each then costs a chain of about ten cache misses, through the ancestors' tables and the cache of recent nonces.

I tried to overlap those misses, with loops that only read one link of the chain for 128 nonces at a time. `BenchmarkPipeline` with four ancestors and nonces up to 300 blocks late shows the same 0.9 µs.
These are three alternating runs on a busy Zen 5 machine, in ns for a transfer:

| | 2 blocks late | 60 | 300 |
| --- | --- | --- | --- |
| Unchanged | 296, 299, 240 | 660, 726, 612 | 937, 1,025, 993 |
| The first slot by a multiplication instead of `bits.LeadingZeros64`, which the profile had blamed | 280, 222, 291 | 629, 486, 651 | 951, 785, 955 |
| That, and the reading loops | 313, 294, 333 | 781, 645, 814 | 1,034, 968, 1,109 |

The loops halved the time of the execution itself, and cost more than that. So the misses hardly overlap on these virtual machines. Neither change was kept.

## What failed, or was not built

- My first change made `Overlay` larger, and a closure let each read-only view of it escape to the heap. That was 3% of a machine in an overload. A test now counts those allocations.
- Copying an account's whole bitmap into each overlay would avoid the walk over its ancestors. But a descendant would put back what the ledger has written to the tree meanwhile, so the cache could never shrink.
- A dense bitmap for each account needs a rule against a client that skips 2^60 nonces. Sorted words need none.
- The counts of gaps were a tree over all accounts, of up to 9 bytes an account. They are now a map, and version 1's search for the largest builds its index on first use.

## How it is checked

The model tests run with undecided ancestors, across words and at each limit of the cache. Once, the old and the new ledger also executed the same random chains, with equal outcomes, effects and
encodings: 40,000 after the first change, and 4,000 with tiny limits after the second.
