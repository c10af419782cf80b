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

The owned ballot, pooling, the sync that waits for the next block and the acknowledged routes were built as one engine. Their gains were
not measured apart, except for the rows above and for `--evidence counted` in [dense-runs](dense-runs.md).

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
- In a race, validators that do not test the votes draw their first round for the lock before they hear of it. The Monte Carlo test does not model that.
- The bound charges every round with 2,048 false claims, so it refuses ε = 1e-22 above about 11,900 validators.
