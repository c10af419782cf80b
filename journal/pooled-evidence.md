# One step of pooled evidence

**Problem.** Release 1 decides a block in two steps, votes and then locks, and each needs a burst of queries. That is 400 queries a second on every
validator. At four validators a core it collapses: p50 5 s and p99 24 s with 1,332 validators. Packets cost more than anything inside the process, so
the design had to send fewer of them, and to wait for fewer round trips.

All figures are p50 / p99 in milliseconds at the reference load. "Dense" is 1,332 validators on 332 one-core machines. "Model" is `sim load`
with four validators a machine. Each is one run.

## Options

| Option | For | Against | Kept |
| --- | --- | --- | --- |
| Two steps, fewer queries | No new argument | The second step waits for the next block's burst, 100 ms | For blocks that nobody owns |
| An owned ballot 0: a validator locks the one child that the named process marked | One step, and one sync before the answer | Needs a name that a restart forgets, and rules for a rollback | Yes |
| Counted sets in every packet | Exact, and fast in a small roster | 250 bytes a claim at 2,000, and it is gossip rather than sampling | As the backstop, and as `--evidence counted` |
| Each answer reports its sender's first round | k² samples for k queries | The samples are two round trips old | Yes |
| Pool in the next block's first round | Free | A client waits up to a block interval for it | For validators with no waiting client |
| Pool at once, from 12 peers of the same site | A few milliseconds. The tallies are of uniform draws, so it does not matter where their holders are | 12 more queries a block | For validators with a waiting client |

A fifth of silent peers makes every tally of 10 a poor one until they are suspected. More rounds would break the query rate, so validators then
spend that rate on merging sets instead.

## The block interval and k

| Variant | Model | Busy | Dense |
| --- | --- | --- | --- |
| 100 ms, k = 10 | 354 / 686 | 64% | 257 / 390, 99% on own rounds |
| 125 ms | 361 / 500 | 59% | 280 / 411, 100% |
| 150 ms | 361 / 504 | 56% | |
| 150 ms, k = 8 | 436 / 558 | | |

The model pointed to 125 ms, and that was a wrong guess: it was fitted to release 1, and overcharges this engine. Real machines had room for 100 ms.
The proposer stretches the interval when they do not. With k = 8, one pooling round is too often short of evidence. On infinitely fast machines 300 validators give 224 / 312,
so the dense network is within a quarter of what the round trips allow.

## Each change by itself

These were built as one engine, and measured apart later, at `f421c6d`. Each row is a scratch build with one change disabled, on seeds 1, 2 and 3 of
`sim load --nodes 510 --per-machine 4 --cost-scale 0.7 --rate 2000 --duration 6s --warm-up 1500ms`. That gives each validator as many clients as on the dense network.
The last four columns are means: the median machine's CPU, one validator's datagrams and syncs a second, and the acceptances on its own rounds.

| Without | p50 | p99 | Busy | Datagrams | Syncs | Own rounds |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 265, 261, 268 | 411, 405, 407 | 40% | 275 | 13.1 | 96% |
| The owned ballot 0. Votes are [counted in the tree](racing-proposers.md#counting-votes-in-a-tree) | 288, 283, 295 | 384, 374, 377 | 46% | 321 | 22.5 | 78% |
| The named successor, so a term's first block is not owned | 265, 262, 270 | 412, 405, 409 | 40% | 277 | 13.3 | 91% |
| Pooled samples: one direct round of 100, at up to 1,100 queries/s, for 2 s | 788, 891, 816 | 1,426, 1,459, 1,296 | 90% | 1,276 | 7.5 | 48% |
| Counted locks and gossip rounds | 262, 260, 267 | 412, 406, 408 | 40% | 276 | 13.1 | 96% |
| Adoption | 264, 261, 266 | 414, 409, 405 | 40% | 274 | 13.0 | 96% |
| The deferred sync | 264, 262, 268 | 412, 409, 406 | 42% | 275 | 19.5 | 96% |
| The receive interval of 5 ms (243 wake-ups a second, against 156) | 264, 260, 264 | 410, 405, 396 | 44% | 276 | 13.3 | 94% |

The backstops act only under a fault, so these rows have `--duration 3s --fault pause-fifth --fault-at 300ms`, which pauses the proposer too.

| Without | p50 | p99 | Slowest |
| --- | --- | --- | --- |
| Nothing | 207, 223, 218 | 623, 707, 709 | 783 |
| Counted locks and gossip rounds | 393, 381, 363 | 999, 1,034, 1,022 | 1,172 |
| Only the tree's count of locks | 255, 276, 272 | 638, 749, 772 | 897 |
| Adoption | 206, 223, 219 | 628, 700, 711 | 784 |

Pooling is nearly the whole gain. The owned ballot, the receive interval and the deferred sync save 6, 4 and 2 points of CPU. We expected the owned ballot to save a
step of 100 ms, as it did before votes were counted in a tree. It now saves 24 ms of p50, and the p99 is even 30 ms lower without it, because an unowned block has the
tree's count of locks as a fast backstop. Giving owned blocks that count too would cost 20 datagrams a second, and was not done. The named successor matters for one height in 64,
too few to move a p99. Adoption shows no gain in either run; it stays for stragglers, since peers send no sets for a height that they have accepted.

Only datagrams had been counted against the goal of 300 IP packets a second. In a network namespace of their own, 250 validators at 2,000 transfers/s each
sent 228 datagrams and 259 IP packets a second, the clients' packets included (`scripts/measure-load.sh`, one run).

## Bugs on the way

| Bug | Effect |
| --- | --- |
| The zero value of a lock read as "ballot 0, owned" | A validator never voted at a height that had no owned child |
| A slice was read after `slices.Delete` had cleared it | The wrong log position was published as synced |
| A vote was logged before the lock of an earlier ballot | The log showed a lock below a vote, which the rule forbids |
| An answer followed a stale preferred chain | Votes were labelled with the wrong block |
| A restarted validator drew a second first round | Its tally was the best of several, which the bound does not allow |
| A stratified draw had strata of unequal size | Each site of a small roster could see a majority of its own for good |
| Validators followed the leading vote of an earlier ballot, which only some of them knew | A split that never ended, in 1 of 100,000 seeds |
| An owned block was rejected before its parent came, and never reported | A stall, in 1 of 10,000 seeds |

## Left open

- A validator does not check the owned mark against the parent's successor. A proposer checks it, and validators do not lie.
- In a race, a validator draws its first round for the lock before it hears of it, and adopts the lock from those peers if the tree fails. The Monte Carlo test does not model that.
- The bound charges every round with 2,048 false claims, so it refuses ε = 1e-22 above about 11,900 validators.
