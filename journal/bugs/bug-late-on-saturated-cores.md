# P3 is missed on saturated cores, and under the classic rule (open)

Known from [dense runs](../dense-runs.md) and [overload](../overload.md). A model that tested histories reproduced the miss after a heal, at 96% CPU.

We looked for a fault of logic with `snownet sim load` at 5,000 transfers/s, and found none beyond those of [the relay](bug-relay-roots.md). CPU is the median machine's mean over the whole run, including any stall.

| Validators, and per core | Fault | Seeds | Slowest transfer | CPU |
| --- | --- | --- | --- | --- |
| 60, 5 and 6 | None. No proposer was demoted | 10 | 1.0 to 1.9 s | 87 to 98% |
| 60, 4 | `sick-nodes` | 5 | 1.3 to 1.5 s | 89 to 93% |
| 60, 4 | `site-lost` | 5 | 0.9 to 1.8 s | 74 to 87% |
| 24, 3 | `pause-fifth`, three proposers | 5 | 0.8 to 1.2 s | 66 to 75% |
| 60, 4 | `pause-fifth` | 20 | 1.1 to 3.4 s; 4 seeds late | 75 to 88% |
| 45, 5 | After a three-way partition of 8 s | 20 | 1.8 to over 5 s; 18 seeds late | 60 to 71% |

After a heal, new transfers do go first: with 90 validators at five a core their median was 0.8 s, while the backlog waited over 20 s. In those seconds the median machine was 85 to 92% busy, and the busiest 97 to 100%. With 45 validators at three a core the median machine was 54 to 70% busy, but the busiest was saturated too. A transfer that turns 1.5 s old joins the backlog, which lengthens the tail. Leaving more CPU to new transfers would slow the backlog, and we did not tune that.

The classic rule samples paused validators too, so a paused fifth fails most of its rounds. That is the textbook rule, which is kept for comparison.

**Expected failures.** `TestP3OnSaturatedCores` (`late-on-saturated-cores`), `TestP3UnderTheClassicRuleWithAFifthPaused` (`late-under-classic-rule`).
