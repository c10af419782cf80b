# Failover of a fifth of the validators

**Problem.** With a fifth paused at the reference load, the slowest transfer took 1.2 to 1.9 s on real machines. The goal is 1.5 s, and the promise 2 s.
The simulator showed less until it charged for a stream's handshakes and paused the proposer on purpose (`sim measure paused-proposer`). It then gave 1.3 to 1.7 s,
and a trace of each block showed where the time went.

The query cap stayed as it was. A reserve of 200 queries for failures would have saved perhaps 350 ms, but the fault tests hold the cap, and small
machines have no CPU to spend at that moment.

## Steps

The slowest transfer of a run in milliseconds, as median / worst over the seeds, with the proposer among the paused. Each row adds to the kept rows above it.

300 simulated validators at 1,000/s, 9 seeds (16 in the last row):

| Step | Slowest | Kept |
| --- | --- | --- |
| Start | 1,420 / 1,556 | |
| A burst awaits the lock on the previous block, even if the asker lacks it | 1,446 / 1,535 | Yes: with a random fifth, the median fell from 1,406 to 1,237 |
| A burst that the rate cut short is completed when it fits | 1,365 / 1,636 | Yes |
| A burst that fell short of evidence gets one more round | 1,330 / 1,444 | Yes |
| A round closes early once its silent members are suspected | 1,331 / 1,425 | No gain |
| The same, and bursts resume at that moment | 1,368 / 1,504 | No: bursts slow the gossip, and the others' detection took 690 ms instead of 520 |
| A 200 ms timeout while rounds go unanswered and two thirds of the counters are fresh | 1,168 / 1,416 | Yes: detection in 390 ms |
| Collectors copy their transfers to the backups when a block is late | 1,242 / 1,706 without the previous step | Yes, once a promoted backup's successor restarted its timer. Until then both proposed. |
| Backups also step in earlier | 1,542 / 1,783 without the shorter timeout | No: rival blocks cost more than the wait |
| The token bucket starts full | 1,123 / 1,660 | Yes |
| Roles are refreshed before resending | 1,086 / 1,221 | Yes |

The last was a bug. A transfer resent in the tick that found its collectors dead went to those same collectors, and then waited 500 ms.

240 simulated validators at 4,000/s on links of 17 MB/s with 3 ms of jitter, which resembles one-core machines, 16 seeds:

| Step | Slowest | Kept |
| --- | --- | --- |
| Start, with a relay fanout of 9 | 1,352 / 1,894 | |
| Fanout 5 | 1,265 / 1,606 | Yes |
| Saved queries are spent on the first lock after the failure (three variants) | 1,338 to 1,380 / 1,842 to 1,985 | No: the slowest transfer is in a later block, which then has none |
| A block interval of 100 ms while rounds keep an even pace | 1,233 / 1,898 | Only with the fetch limit below |
| Instead, a backup waits up to 300 ms for a block that it is fetching | 1,288 / 1,685 | Yes, though it gains nothing alone |
| A holder serves fetches of a new block at 5 MB/s | 1,294 / 1,441 | Yes |
| A block is fetched only once six peers have named it | 1,266 / 1,391 | No: with the short interval, the holder's limit alone was as good |
| The fetch limit and the 100 ms interval | 1,194 / 1,269 | Yes |

The outliers were fetch storms. At an even pace, a block's first holders are asked 400 times a second by nodes that lack it, and each of those then
fetched it from the very nodes that had to relay it.

## Resuming was worse than pausing

On 120 one-core machines, the slowest transfer took 1,203 ms when 48 of 240 validators were paused, and 1,757 ms when they were **resumed**. The simulator, whose
catch-up is free, did not show it. It may be the unexplained 1,931 ms of [an earlier run](scale-runs.md).

| Cause | Change | Slowest at the resume |
| --- | --- | --- |
| A resumed node counted as live while it was still fetching, and the old proposer proposed on a stale tip | It neither beats nor proposes until it holds what its peers have accepted | 1,436 |
| It passed on heartbeats that had not spread before the pause, which revived its paused peers | It sends none until a peer has answered a new query | 1,073 |
| The returning proposer raced its backup | It waited 250 ms. Dropped: in the simulator, that let the backup's timer expire | |

## Result

Four runs on those machines with the proposer paused: 1,194, 1,187, 1,248 and 1,155 ms, the resume included. One run in three had taken 1,571 ms a few
changes earlier. At 2,000 validators the pause took 1,260 and 1,297 ms, but one resume took 1,698 ms. There the first tenth of a block's answers came as usual and the
last percent 700 ms later, so a few nodes or a load generator were late, not the decision; we did not find which.

**The cost.** Completing a short burst leaves a node in debt to the query rate, which the interval's 3% of slack repays over many seconds. Until then its rounds are spread out.
Two seconds after the failure, at 2,000 simulated validators, the p99 is 765 ms instead of 677 with a fifth suspected, and 1,466 instead of 1,095 with a site lost. One seed also took 1,656 ms instead of 684 to accept the blocks left by a
three-way partition, perhaps because backups on each side now have work and propose rivals. We accepted that for
the slowest transfer's sake. More slack while bursts are large would repay it sooner, and was not tried.

What is left is the sum of three waits: 400 ms until clients and validators have given up on the silent nodes, one block interval, and about 550 ms to collect
92 unanimous answers twice at 400 queries a second.
