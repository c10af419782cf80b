# What the fixes after release 2 cost

`scripts/measure-load.sh BINARY 30 5000 20` on an otherwise idle 32-core AMD EPYC virtual machine, with the two builds alternating, three runs each.
Every audit passed.

| Build | Conflict-free p99, ms | CPU for each transfer and validator, µs | Received, KB/s | Context switches a second | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| 4569525 (release 2) | 265, 259, 255 | 18.6, 16.7, 17.0 | 742 | 527 to 529 | 139 to 141 |
| a41387e | 257, 266, 268 | 21.0, 18.9, 17.9 | 780 to 787 | 681 to 689 | 141 to 144 |
| 4569525, beside the next row | 271, 268, 266 | 18.0, 17.4, 16.7 | 738 to 746 | 526 to 527 | 142 to 146 |
| e8f73bd, with two syncs for each commit | 267, 270, 273 | 22.1, 19.7, 19.4 | 777 to 786 | 742 to 754 | 145 to 153 |
| 4569525, beside the next row | 269, 257, 261 | 18.3, 18.2, 17.7 | 740 to 746 | 525 to 530 | 137 to 141 |
| e3696df, with the last change to the node | 271, 267, 272 | 22.3, 20.7, 20.5 | 785 to 786 | 739 to 751 | 146 to 149 |

The median CPU time rose by 11% up to a41387e, 13% up to e8f73bd and 14% up to e3696df. The median p99 rose by 10 ms in the last pair. The rise was not traced to single fixes.
The peak counts the accounts in both builds, but the nodes of a machine used to share those 38 MiB and no longer do.

## The long fault tests

These ran once each at their full size, on a41387e, on five to eight cores of a machine whose load average was 20 to 160. No answer was lost or wrong.

| Script | Result |
| --- | --- |
| `checkpoints.py` | Passes, with seven kills of all nodes and at most 353 MiB of disk |
| `churn.py` | **Fails P3**: the slowest of 1.8 million transfers took 2,492 ms. None of 1,799 actions failed. |
| `soak.py` | **Fails P3**: transfers that were sent after the heal took up to 90 s, behind a backlog of 1.5 million, and others 3.4 s six minutes later. Memory and pools stayed within their caps. |

The first late transfers of `churn.py` and the last of `soak.py` fall within the same ten seconds, which suggests a stall of the machine. [Later runs](fault-runs.md#after-the-last-round-of-fixes) with idle cores passed.

## The fixes since release 4

`fda7aa73` and `cc79ebca` ran alternately with their default settings, three times each, on an otherwise idle AMD EPYC with 32 cores and no IFMA. Each run started 12 validators in three
emulated sites with 100,000 accounts, and replayed 5,000 and then 20,000 transfers/s for 8 s each. The runs were not audited, and none left a transfer pending.

| | Release 4 (`budgeted`) | After the fixes (`all`) |
| --- | --- | --- |
| p50 at 5,000/s, in ms | 107, 110, 105 | 109, 94, 90 |
| p99 at 5,000/s | 157, 159, 154 | 158, 159, 138 |
| p50 at 20,000/s | 119, 116, 116 | 106, 104, 106 |
| p99 at 20,000/s | 181, 176, 176 | 159, 157, 157 |
| The validators' CPU seconds | 36.0, 33.5, 32.9 | 40.2, 35.9, 39.2 |

So the median run takes 17% more CPU time. With cores to spare, latency above the budget falls, probably because no batch waits for verdicts. This does not measure the peak rate on shared cores,
the commands, or any single fix.

`fda7aa73` and `025cee0e` then ran in the same way with 60 validators and 1,000,000 accounts, at 5,000/s for 10 s. Every run passed the audit's P1 to P3. The first pair shared its host with other work.

| | Release 4 | After the fixes |
| --- | --- | --- |
| p50/p99/slowest, in ms | 128/266/381, 105/153/169, 117/172/192 | 110/157/180, 119/173/196, 118/171/193 |
| The validators' CPU seconds | 143, 89, 83 | 94, 86, 82 |

So below the signature budget no cost shows.

## After the work on speed

`fda7aa73` and `de63fa25` ran alternately on 32 idle cores without IFMA, by `scripts/measure-load.sh BINARY 60 5000 10`. All six audits passed.

| | Release 4 | With shared signature checks and the other changes |
| --- | --- | --- |
| p50/p99/slowest, in ms | 104/153/167, 105/169/188, 102/149/169 | 102/149/165, 106/160/178, 102/159/184 |
| A validator's share of a core | 9.7%, 9.2%, 8.8% | 6.8%, 6.2%, 6.0% |
| Its peak memory, in MiB | 237, 238, 238 | 243, 242, 242 |

So the latency is the same, for a third less CPU time.

## After the fixes of overload, budgets and stalls

`cba19644` and `c691961c` ran alternately on 32 idle cores, four times each: three emulated sites, 1,000,000 accounts, and 12 s of load on each of two networks. All 16 audits passed.

| | Before | After |
| --- | --- | --- |
| 60 validators at 5,000/s: p99, in ms | 177, 147, 167, 167 | 167, 166, 167, 167 |
| Their CPU seconds | 123, 77, 75, 74 | 75, 76, 76, 76 |
| 24 validators at 25,000/s: p99 | 200, 206, 195, 198 | 198, 195, 181, 197 |
| Their CPU seconds | 48, 52, 51, 50 | 50, 51, 52, 49 |

No cost shows with cores to spare. On five shared cores, six runs each at 25,000/s had a median p99 of 333 ms before the fix of long overloads and 448 ms after it, with much noise. This run does not settle that.

## All fixes since release 4

The fixes cost no capacity that three runs can show: the median of the highest rate is 100,000/s before and after. At 5,000/s a validator takes 30% less CPU time.
Near the limit the new default is slower: at 100,000/s its p99 was 413, 468 and 3,899 ms, against 261 to 316 ms.

Each pair alternated three times on its own virtual machine with 32 AMD EPYC cores (Zen 3, without IFMA), by [the earlier method](version-comparison.md):
`scripts/measure-capacity.sh BINARY 24 0-7 12-31 6 RATES`. The settings are each build's defaults, unless the table gives a flag of `up`. The changes after `aee7ddd3` concern
only recovery, `trace import` and a diagnostic. P1 and P2 passed in all 24 audits. P3 failed in 20, each of which includes the rate that overloaded the network.

| Pair | Build | Highest rate with a p99 of 1 s, thousands/s | p99 at 5,000/s, ms | p99 at that highest rate | CPU at 5,000/s, µs a transfer and validator | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `fda7aa73` (release 4, `budgeted`) | 100, 100, 100 | 162, 142, 163 | 261, 315, 316 | 22.0, 22.6, 19.9 | 256, 256, 288 |
| 1 | `aee7ddd3` (`shared`) | 80, 100, 100 | 157, 159, 138 | 964, 413, 468 | 14.7, 15.5, 15.3 | 249, 307, 258 |
| 2 | `fda7aa73` | 80, 120, 120 | 164, 164, 159 | 354, 488, 358 | 25.4, 23.2, 20.6 | 246, 245, 245 |
| 2 | `48f821ed` with `--verify budgeted` | 80, 100, 100 | 145, 144, 142 | 360, 609, 443 | 26.1, 23.2, 19.8 | 247, 269, 261 |
| 3 | `44165e9` (the first version) | 5\*, 15, 10\* | 338, 312, 327 | 338, 578, 825 | 55.0, 43.7, 52.1 | 126, 196, 143 |
| 3 | `b7bc9cdb` | 60\*, 80, 80\* | 158, 140, 182 | 512, 298, 361 | 15.8, 13.8, 24.6 | 250, 254, 256 |
| 4 | `44165e9` | 12.5, 15, 5\* | 315, 305, 450 | 478, 771, 450 | 50.2, 47.2, 54.0 | 179, 192, 148 |
| 4 | `01399894` | 80, 40\*, 100\* | 141, 141, 162 | 418, 467, 567 | 15.1, 14.6, 15.6 | 252, 248, 278 |

\* The host was busy: the virtual cores waited 5 to 124 s in all for its cores, against under 3 s in the other runs. Pair 4 repeats pair 3 for that reason.

The rates were 5, 10, 20, 40, 60, 80, 100 and 120 thousand a second, with 50 added in pair 1, and 12.5 and 15 in pairs 3 and 4. So 120 is a lower bound, and a step near the limit is a fifth.
In pair 2 the median is one step lower after the fixes, so a cost of that size in `budgeted` is possible, although release 4 itself held only 100,000/s in pair 1.
Over pairs 3 and 4, the median is 80,000/s against the first version's 11,250/s, with under half the p99 and under a third of the CPU time at 5,000/s.

### Slow links on 102 validators

A fault test had exceeded 2 s more often after the fixes, on four saturated cores. It gives the proposer and the oldest validators, a fifth in all, 200 ms of delay and 10% loss for 5 s,
at 240 transfers/s. With nothing else on the same kind of machine, three alternating runs of eight rounds show no slowdown. The figures are those of a client without failover at the healthy nodes.

| Cores | Build | Slowest transfer of each run, ms | Median of the rounds' slowest | Rounds over 2 s |
| --- | --- | --- | --- | --- |
| 8 | `fda7aa73` | 969, 814, 930 | 717 | 0 of 24 |
| 8 | `17d487fc` | 1,065, 779, 899 | 716 | 0 of 24 |
| 4 | `fda7aa73` | 2,231, 1,597, 971 | 903 | 2 of 24 |
| 4 | `17d487fc` | 1,485, 1,823, 1,520 | 806 | 0 of 24 |
