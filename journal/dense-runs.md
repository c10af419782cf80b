# Runs on the dense network

332 one-core machines in three sites, round trips of 30, 50 and 70 ms, MTU 60,000, with one four-core load generator in each site. Unless a row says otherwise there are
1,332 validators at 5,000 transfers/s, on a new chain that has had 3 s of load. Latencies are p50 / p99 / slowest in milliseconds. A run lasts 10 to 30 s.

| Build | Run | Latency | Notes |
| --- | --- | --- | --- |
| First one-step engine | Steady, 100 ms interval | 257 / 390 / 523 | |
| | Steady, 125 ms | 280 / 411 / 686 | |
| | A fifth and the proposer paused, 125 ms | 282 / 678 / 1,047 | |
| | A site cut off | p99 420 while it was gone | Transfers in flight at the cut took 8 to 11 s. The SDK's pool kept trying that site |
| | `--proposers 3` | 656 / 1,015 / 1,248 | |
| With a wait before fetches | `--proposers 3` | 694 / 1,000 / 1,990 | |
| `62482f5` | `--proposers 3` | 641 / 890 / 1,243 | Median machine 59% busy. 28% of the heights with rivals began near even |
| | 666 validators, 20,000/s | 346 / 1,019 / 2,183 | Median machine 45% busy, the busiest 99% |
| `7a61a30` | Steady, three times | 250 / 362 / 475, 253 / 352 / 538, 265 / 428 / 610 | Median machine 47, 46 and 48% busy |
| | A fifth and the proposer paused for 5 s | 276 / 657 / 921 | |
| | A site cut off for 8 s | 293 / 4,086 / 8,717 | The load generators still had the old pool |
| | 20 nodes join | 273 / 534 / 1,249 | |
| | `--proposers 3`, a fifth paused | 756 / 1,422 / 2,206 | **P3 failed** |
| | 2,000 validators | 378 / 724 / 1,716 | Median machine 66% busy. One proposer was demoted |
| Both ends of the backlog | A site cut off for 8 s | 324 / 963 / 1,697 | New pool. p99 of each second 470 to 820, and 1,453 at the cut |
| `4a6bb4b` | Steady | 277 / 718 / 970 | Two slow seconds, with 4,532 round timeouts against 47 to 99 before. The cause was not found |
| | 1% loss on every validator | 322 / 527 / 812 | |
| | `--evidence counted` | 260 / 403 / 598 | 105 queries a second against 88. Not audited |
| | `--proposers 3` | 761 / 1,121 / 1,853 | |
| | 666 validators, 20,000/s | 396 / 1,430 / 2,312 | **P3 failed** |

The last build's three runs were all slower than the same runs a quarter of an hour earlier. Its changes to the engine do not act in a steady network, so the machines' neighbours are
the likelier cause, but the builds were not run alternately.

## A three-way partition of 15 s

P3 failed in every run. No answer was lost or wrong in the one that was audited.

| Build | Slowest transfer sent after the heal | Backlog answered after |
| --- | --- | --- |
| First one-step engine | 20 s, for 10 s | |
| Additive quota | 19 s, in the first 2 s | 20 s |
| `7a61a30`, overdue at 1.1 s, target 330 ms | 18 s | |
| `7a61a30`, after the other faults, with the old pool | 15,686 transfers still pending 10 s after the load | |
| `ab36f27` | 22 s; 7,709 of 52,056 over 2 s | 24 s |
| Overdue transfers from both ends (kept) | 7 s; 7,290 of 51,693 over 2 s | 22 s |
| The same with a target of 300 ms | 13 s; 7,638 of 51,363 over 2 s | 19 s |

Every transfer of the first second after the heal is late, so the network takes too long to reach its pace: each of these runs also demoted one to three proposers, and resent about
270,000 transfers. It then carries 7,000 to 8,500 transfers a second. A backlog drains out of nonce order, so the busiest accounts have thousands of gaps, and in the simulator's profile
the search of those gaps is the largest cost.

## After the work on backlogs and races

333 machines, started anew for several of the series. Only builds within one series shared their machines, and none were run alternately. `464995a` is the engine that was kept.

| Build | Run | Latency | Notes |
| --- | --- | --- | --- |
| `363bc9e` | `--proposers 3` | 494 / 735 | With a fifth paused the slowest took 2,544 ms. **P3 failed** |
| `45c87d0` | `--proposers 3` | 456 / 665 | |
| `464995a` | Steady, three times | 281 / 406 / 647, 334 / 632 / 759, 355 / 989 / 1,255 | The interval stretched, and one healthy proposer was demoted |
| | 2,000 validators | 744 / 1,535 / 1,918 | Median machine only 54% busy |
| | `--proposers 3` | 457 / 694 / 1,020 | About 30 rival conflicts a node; 44% of the heights with rivals began near even |
| `55a7648` | Steady, three times | 316 / 681 / 981, 281 / 906 / 1,163, 279 / 387 / 675 | One healthy proposer was demoted in the first second |
| | 20 nodes join | 313 / 468 / 743 | |
| | 2,000 validators | 1,043 / 4,362 / 5,406 | Two demotions. **P3 failed** |

A three-way partition now keeps P3, and its backlog took 17.7 s and then 14.3 s. docs/performance.md has the other runs with faults.

### A wrong guess: the interval feeds itself

The steady runs were slower than those of `7a61a30`, and 2,000 validators took twice as long with less CPU. We saw a loop: a longer interval lengthens the hold of a query, which lengthens
the decision, which lengthens the interval. `55a7648` cut it for rosters of 500 or more without a backlog: the interval was at most 0.4 of the decision time, and holds ignored it.

The steady p99 did not improve, and 2,000 validators failed P3, probably because the slowest machines need those longer holds. We reverted it. **The cause of the slowdown since `7a61a30` is
not established.** The next step is to run `7a61a30` and `464995a` alternately on the same machines. The other suspects are the acknowledgements of transfers and relays, which cost
14% and 5% of the p99 in the model when machines are saturated, and the false demotions when load starts. With 315 validators, a build without these defences
was [faster in both pairs of runs](sick-proposers.md#on-63-one-core-machines).
