# The first seconds of a sudden load

Latencies are p50/p99 in ms.

**Problem.** On 2,000 validators, the first seconds of 30,000 transfers/s had a p99 of 1.2 to 1.7 s, and later ones of 0.4 to 0.9 s.

I had expected page faults or cold streams in the relay. A print of every simulated block showed something else. In the first 1.2 s of a step to 40,000/s, only 12,000 transfers reached a block:

1. Collectors sent datagrams of 14 transfers, in a small window, until their streams to the proposer had opened.
2. They gathered verdicts only once the blocks' rate exceeded the budget. One collector's own rate never does, and the blocks were small because of 1.
3. So for 600 to 900 ms the proposer got thousands of datagrams without verdicts, fell behind, and handed over. By then the backlog was a second old, and clients resent it.

| Option | Verdict |
| --- | --- |
| A collector multiplies its own rate by the number of collectors | Wrong with uneven clients, and bursts would trip it at 5,000/s. Not built |
| A flag in the header | It arrives one block and one relay later. Not built |
| **A flag in the proposer's acknowledgement, and collectors' streams that are always open** | Chosen. The proposer sees the whole rate after about 60 ms |

600 simulated validators with [the large network's costs](large-network-costs.md#the-simulator), `--cost-scale 0.6`, a step from 1,000/s to 40,000/s. Each cell is the transfers of the step's first half second, then of the next second.
The two changes were measured only together, and with [eight trees](large-network-costs.md#the-relay), which changed little at this size.

| Seed | Before | After | Resends before and after |
| --- | --- | --- | --- |
| 2 | 1,048/2,927, 1,311/2,821 | 323/492, 369/647 | 26,727 and 16 |
| 3 | 1,033/2,160, 1,079/2,194 | 312/451, 342/575 | 25,195 and 0 |
| 4 | 1,036/2,917, 1,307/2,487 | 326/527, 405/821 | 36,429 and 139 |

The second after that still reached a p99 of 911 to 1,012, while the block interval rose. The step at 5,000/s, whose first seconds had 217/494 on real machines, is below the budget and was not examined.
