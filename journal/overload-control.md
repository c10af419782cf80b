# Keeping the goodput under overload

**Problem.** 600 validators that carry 50,000 transfers/s answered 24,000 to 34,000/s of 100,000 to 150,000, with swinging block sizes and up to millions of resends.

**Limit.** The capacity itself. The proposer's machine sets it in the default mode: its role took 28% of a core beside the work of its four validators, so it is full when the median machine is about 70% busy.

## Reproducing it

Neither one machine nor the simulator had shown the collapse. The simulator's client is one queue that sends its newest transfers first, and `replay --from-sites` is three Pools that each get every third nonce of a busy account.
I drove three real `client.Pool`s on the simulated clock, behind a limit of 500,000 unanswered transfers. That harness reaches into both packages, and is not in the repository. It showed the real run's 400,000 pending
transfers and its jammed account before I had seen that run. It charges no more for a late nonce than for another, so its goodput hardly moves, and I judged changes by queues, gaps and block sizes.

My first version charged a refusal like a signature check. Slow nodes then held 100,000 unread transfers, which I chased for two runs.

## The causes

1. **One block without the backlog flag opened every entry validator** to its clients' whole backlog. Recent transfers also got a new window every 1.5 s, as their predecessors turned overdue. The network held ten seconds of work.
2. **Collectors took overdue transfers from both ends,** so the middle waited 10 to 26 s while later nonces passed it. A Pool let new transfers pass its backlog too, unless that grew by a quarter in three intervals in a row.
3. **The hottest account therefore reached its 16,384 gaps** and stood still for 30 s. Late nonces made each validator's execution two to three times as expensive.
4. **A block took whatever the window left free.** Sizes followed single decisions, from 128 to 16,384, and a full one took 400 to 1,000 ms through the relay.
5. **Every proposer was late, and handed over after 2 s.** At 65,000/s that happened seven times in 18 s, among four machines that each carried 42,000 to 52,000/s. Each cost about 0.8 s, and resent the collectors' pools.
6. **Every validator had a waiting client and an overdue height,** so all queried at their cap: 100 to 136 queries a second, against 38 at the peak.

## Changes

Simulated, with one run for each figure unless it says otherwise. The first four rows have 204 validators, three times the capacity and `--verify all`.

| Change | Before | After |
| --- | --- | --- |
| The window outlasts a block without the flag, and is smaller for overdue transfers. Those cause no pooling round and no early resend | 104,000 to 208,000 held, 58 to 126 queries a second | 66,000 to 166,000, and 48 to 105 |
| A block is an even share of the window | Coefficient of variation of the sizes 0.60 | 0.45 |
| The window follows the average decision | 0.45, and 27,400/s | 0.29, and 28,500/s |
| A transfer that turns overdue keeps its room | 210,000 held after 6 s | 158,000 |
| A Pool keeps its order under any lasting excess (120 validators, 1.5 times) | 16,333 gaps after 22 s | 1,434 |
| Slow gossip on saturated machines (12 slow validators, from 2 to 8 s of twice the capacity) | 3,400/s | 4,100/s |
| New transfers get 0.9 s in a lasting overload (204 validators, 1.4 times) | 114,000 to 147,000 held, 2,800 to 3,700 gaps | 90,000, and 1,200 to 1,300 |
| Overdue transfers go in order of arrival; a slow node gets at most 2,048 of an excess | | Not measured alone |
| A proposer that matches its predecessors stays for 8 to 32 s (120 validators, two seeds, with the row above) | 42,900 and 43,900/s | 41,600 and 44,100/s |

The last row gains nothing in the simulator, whose faster machines keep up, so that its handovers end by themselves. It rests on the real runs.

## On real processes

Each row is one run of 600 validators on a new set of machines, so only its ratio compares. Other speed work landed between the rows.

| Build | Capacity | Offered | Answered | Demotions | Resends | Most pending |
| --- | --- | --- | --- | --- | --- | --- |
| Before, `budgeted`, Zen 4 | Between 35,000 and 50,000/s | 100,000/s | 33,900/s | 0 | 203,000 | 412,000 |
| The first five changes, Zen 5 | 50,000/s | 65,000 and 130,000/s | 37,700 and 40,000/s | 1 and 1 | 390,000 in the first | |
| All, Zen 5 | Between 40,000 and 50,000/s | 75,000 and 150,000/s | 40,200 and 40,300/s | 0 and 0 | 36,000 and 51,000 | 106,000 and 101,000 |

**The last row misses 90% of 50,000/s.** From 16 s on it answered about 47,000/s and 50,000/s. Before that, blocks had as few as 7 transfers and the generators were idle: one call of over 500 ms made `replay` move a generator's rows to the others,
whose calls then took as long. It signed and sent 487,000 and 601,000 rows again, which also scattered the busiest account's nonces. That timeout now grows by 40 µs for each row. [Later runs](small-network-runs.md#eleventh-round) with that change had no higher goodput, and I have no profile of the first slow call.
The peak memory was 290 and 346 MiB, against 252 MiB at 50,000/s. The stragglers that reach it are not profiled either.

`scripts/measure_overload.py --nodes 24 --no-ifma --accounts 200000 --rates 24000 --seconds 6` on four shared cores, alternately with `e61d8206`, answered 33,900, 33,000 and 36,100/s until the backlog had gone, against 32,900, 32,500 and 31,200/s.
It had 40,000 to 101,000 refusals against 109,000 to 144,000. The new build had one demotion in its second run, which I did not trace, and the old one none. All six had a p99 under 270 ms from 5 s later, and failed only P3 of the audit.

## What stands in the way

- **The proposer's machine.** It verifies, receives and sends everything beside three other validators. A slow one cuts the goodput by a third until it hands over, and a handover still costs about 0.5 s.
- **Pools that share an account drift apart.** The entry validators then refuse the leading one at 4,096 gaps, and its refused transfers wait for their timers. At the end of a backlog only such accounts remain, and reach 14,000 gaps.
- **600 simulated validators still hold 160,000 transfers** in the first ten seconds of a slight overload, since recent and overdue ones each get a window. A lower floor for that window changed nothing.
- **Small, slow networks in the modes `all` and `budgeted`** answered 74 to 88% in 8 of 28 runs of `TestOverloadKeepsTheGoodput`, before the change to the gossip. The default mode answered 108% or more in 14 seeds.
  That test's clients resend far more than a Pool, and it charges each refusal like a signature check.

## What failed

- **A Pool that gives every second turn to its oldest transfer.** It was to spread the deficit over many accounts. Three Pools then drifted further apart, with four times the refusals for gaps and no more goodput.
- **A window for overdue transfers from their own rate.** The network held no less.
- **No wait for the verification of a long queue.** Blocks came regularly, but a slow proposer was no longer late. One stayed for a whole term, at 29,000/s instead of 43,000.
- **A fixed tenure of 20 s at 60% of the best rate** kept a slow machine too: 38,400/s against 42,900.
- **Leaving two blocks of room open while the proposer's queue is old** changed nothing that I could measure.
- **Late answers as a further sign of congestion.** 600 validators held 160,000 transfers with it, and without.
- **Counting refusals as congestion in the Pool.** It retries so fast that it is congested anyway.
- Giving each generator its own accounts would remove the interleaved nonces. That changes the load, so I left it.
- **The block interval falls by only 2 ms a block,** so it needs 5 s from 150 ms. `sim --family overload --seed 36 --seeds 1 --max-nodes 30` measures 2 s after its backlog, meets an interval of 140 ms, and has a p99 of 349 ms
  against a limit of 342. It is the one failure in 160 seeds, of which `e61d8206` failed none. A faster fall on idle machines changed nothing there, so I reverted it.
