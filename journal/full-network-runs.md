# Runs on the full network

The full network is 496 one-core virtual machines with 2,000 validators, in three sites with round trips of 30, 50 and 70 ms. Each site has a four-core load generator.
Latencies are p50/p99/slowest in ms. Every run has a new seed, 1,000,000 accounts, Zipf senders and 3% double-spends, unless it says otherwise.

## First round

**Question.** The [small network](small-network-runs.md) carries 30,000/s, but its relay trees are one level shallower, and it has a third of the peers, collectors and slow machines. One machine
cannot run 2,000 validators without saturating. Does 30,000/s hold at full size for 3 minutes, across snapshots and pruning? If not, which stage or machine sets the pace? And which stages of a join and of a
rolling restart grow with the roster? The targets name this size, and each answer decides what to optimize next.

All machines had IFMA, and ran `7c06ce60`. Each row is one run, in this order. No replay saw a wrong answer. The audit of the 70 s run did not end within its 70 s, and the others were not audited.

| Run | Latency | Machines busy, p50/p80/p95 |
| --- | --- | --- |
| 5,000/s, the first 4 s | 223/455/812 | |
| 5,000/s for 12 s | 254/507/748 | 48/60/82% |
| 30,000/s for 15 s | 1,386/**4,981**/**8,783**, with one demotion | 71/85/94% |
| 30,000/s for 25 s | 1,430/**11,108**/**23,895**, with one demotion | 73/89/97% |
| 5,000/s for 10 s | 266/517/784 | |
| 30,000/s for 20 s | 735/**1,295**/**2,704** | 63/77/91% |
| 30,000/s for 70 s | **Carries 19,900/s,** with 6 demotions. 148,572 were pending 25 s after the load | 75/90/100% |
| 30,000/s for 14 s, with a pause of the proposer's machine just before | 1,836/**14,402**/**17,993** | |
| 5,000/s and one join, which took 31 s | 264/512/989 | 46/59/78% |
| 5,000/s and a rolling restart, which had not ended after 80 s | 311/**1,147**/**2,019**, with two demotions | |

**It does not hold, and the slowest machines are the cause.** The hypervisor took 8% of the median machine, 29% at the 95th percentile and half of the worst. So a fifth of the machines were near saturation,
and some fell 10 to 35 s behind. The hop traces show three ways in which they delay the others:

- They relay. The 90th percentile of a block's arrival rose from 80 ms to 1,500 ms, and 300 to 550 validators fetched each block as well.
- Rounds sample them. The time from a lock to the decision rose from 300 ms to 1,200 ms.
- They hold clients' transfers. The missing nonces pushed the busiest account over its gap limit, and half of the transfers that stayed pending were that account's.

The profile of a machine at 30,000/s had the validators at 51% and the tunnel at 21%. Execution took 8.7%, datagrams 8.6 to 10.3%, and of those the refresh of the peer view, which scans the roster, 3.6 to 4.6%.
The round used 164 core-hours.

## Second round

**Question.** Loaded machines now leave the relay, the roles and the clients' choice; the peer view and the queries cost less; and a backlog's nonce gaps are bounded. One machine has too few hosts for a slow tenth,
and the simulator's stolen time is a guess. Do those changes end the collapse at 30,000/s on 2,000 validators, and what sets the pace now? How long do a takeover, a join and a rolling restart take?

New machines with IFMA ran `f610b743`. **They were better than the first round's:** the hypervisor took 1% of the median one and 12% at the 95th percentile, so the two rounds do not isolate the changes' gain.
Each row is one run, in this order. The first six were audited together afterwards. P3 failed where the slowest transfer is bold, and nothing else failed. The audit of the 40 s run ended `unchecked`, during the rolling restart; I did not keep its reason.

| Run | Latency | Machines busy, p50/p80/p95 |
| --- | --- | --- |
| 5,000/s, the first 4 s | 217/494/780 | |
| 5,000/s for 12 s | 170/271/473 | 42/50/63% |
| 30,000/s for 40 s | 303/765/1,886 | 52/62/73% |
| 30,000/s for 180 s | 303/**1,404**/**3,674** | 51/60/70% |
| 30,000/s for 22 s, the proposer's machine paused for 5 s | 346/**1,348**/**2,228**, with two demotions | 49/60/73% |
| 50,000/s for 15 s | **Carries 29,000/s:** 2,359/16,564/**20,125** | 69/79/89% |
| 5,000/s and one join, which took 5.2 s | 180/412/796 | |
| 5,000/s and a rolling restart | 216/950/1,465 | |

The 180 s run missed through one episode of 8 s, in which the stolen time tripled and a proposer was demoted. In the run with the pause, the pause cost 1,318 ms. Its worst seconds came earlier, at the end of a term: the successor's
second block took 313 ms to leave it, and it was demoted. The restart began its last batch after 32 s, and then waited until 77 s for one machine that could hardly keep up.

The round used 174 core-hours, of which 26 went to a fetch that took three minutes.

## Third round

**Question.** The promises are made for 2,000 validators, and the [small network](small-network-runs.md#fifth-round) has a third of the peers and slow machines. With 10,000,000 accounts and a chain of 50,000,000 transfers,
is any answer lost or wrong under a pause, churn, a rolling upgrade, real partitions and real power losses? Do 30,000/s now hold for 3 minutes, and what does release 3 do on the same machines?
A step to 50,000/s at half density needs 260 machines, so it uses a part of the same ones.

New Zen 5 machines, all with IFMA, ran `4d7450fe` with 10,000,000 accounts on a generated chain of 50,000,000 transfers. `generate` took 180 s on eight cores, and `up` 25 s. Each row is one run, in this order, under
`audit --follow` unless it says otherwise. No replay saw a wrong answer, and P1 and P5 passed in every audit. I did not collect the machines' CPU samples.

| Run | Latency | Audit |
| --- | --- | --- |
| 5,000/s, the first 6 s | 248/1,692/1,764 | Not audited. The generator lagged by 1.2 s |
| 5,000/s for 15 s, just after the archive node's start | 175/**644**/824 | Pass |
| 30,000/s for 180 s | 283/**1,135**/**2,204** | P3 fails, in one episode of 9 s without a demotion |
| 5,000/s for 15 s | 168/265/520 | Pass |
| 30,000/s, a fifth of the machines paused for 6 s | 283/**1,504**/**2,682**, with demotions | P3 fails, in the pause's first second |
| 30,000/s, one site really cut off for 12 s | 295/2,081/**6,170** | P3 fails after the heal. The cut itself cost a p99 of 1.5 s |
| 30,000/s, a fifth of the machines lose power and start again | 270/722/1,442 | P3 passes, and P2 is `unchecked` |
| 5,000/s and 36 s of `churn`, with an `add` of 8.2 s | 170/319/530 | Pass |
| 5,000/s and a rolling upgrade, which took 77 s | 244/656/984 | Pass |
| 5,000/s and a three-way partition of about 18 s | The backlog took up to 21 s | Pass. The heal took seconds to reach all machines, so it gives no time for the backlog |
| 5,000/s, every validator's machine loses power | The backlog took up to 24 s | P3 fails with 3,316 ms just after 80% had returned, and P2 is `unchecked` |
| 50,000/s for 15 s | **Carries 31,300/s:** 2,568/16,515/19,279 | Not audited |

**Why P2 was `unchecked` twice.** The audit could not read the reference chain up to the last block of a few nodes, which were catching up: two after the total power loss. After the fifth's power loss, the next audit
compared all nodes and passed. After the total one, a second audit compared all 2,000 nodes from height 1 and failed P3 again, but I cut off its lines for P1 and P2, and then deleted the network.

The only archive's host kept its data outside the file system that a power loss rolls back, which is too small for the chain. Its processes were killed, but lost no unsynced write.

The same machines then ran `e57e1ee7` and release 3 with 1,000,000 accounts. Each run was audited afterwards and passed, but for the first 4 s of each network and release 3's overload, which were not audited.

| Run | `e57e1ee7` | Release 3 |
| --- | --- | --- |
| 5,000/s for 15 s | 166/286/430, and 169/303/429 for conflict groups | 288/433/724, and 299/445/540 |
| 30,000/s | 259/521/1,459 for 180 s, with no demotion, at most 257 MiB, and 97.5% sampled acceptances | Carries 9,300/s |
| 5,000/s, with an `add` of 3.9 s and a rolling restart of 40 s | 178/442/814 | |

So 30,000/s hold for 3 minutes with 1,000,000 accounts, and miss by a tenth with 10,000,000. The two runs differ in the build and the audit's load too, and I did not trace the episode.

**Half density.** 260 of the machines ran 520 validators with 10,000,000 accounts, and `up` took 52 s. Three audited steps from idle to 50,000/s of uniform senders, for 30 s each, gave 269/872/1,292, 304/596/1,009 and 289/583/1,036.
The worst second's p99 was **1,046**, 726 and 789 ms. The miss was the first second of the first run, in which the generator lagged by up to 670 ms.

The round used 361 core-hours.

## Fourth round

**Question.** The third round's faults ran on release 4, on a generated chain, with an archive that lost no unsynced write, and two of its audits left P2 `unchecked`. With the default `--verify shared` and the fixes since then,
do 2,000 validators at 5,000/s lose or change an answer, or break P3, on a chain of 50,000,000 transfers that consensus has decided? One machine has neither 2,000 validators, nor real cuts, nor power losses.
And does [the full network's overload](where-the-time-goes.md#after-the-changes) still halve its goodput, now that the gap limit is out of the way?

**No answer was lost or wrong. P3 was missed in the first rolling upgrade, after both heals of a cut site, and after the power loss of all machines.**

All machines were Zen 4 with IFMA. On a sample of 99, the hypervisor took 6% of the median one and 18% at the 95th percentile, and validators logged over 2,000 times that their process had not run for a second or more.
The three archive nodes had four-core hosts. Two of them each had a disk of their own that a power loss rolls back, and the third lost no unsynced write, nor did the nine other validators of those hosts.

**The chain.** The archive nodes alone decided 50,700,000 transfers in ten minutes, at 90,000 to 100,000/s. All twelve replays passed P1 and P2. That rate is about their capacity, so ten failed P3, with up to 22 s.
Five `add` commands then grew the idle network from 3 to 2,000 validators in two minutes, with at least five demotions during the last one.

### Faults at 5,000/s

Each row is one phase, in this order, under `audit --follow`. A transfer belongs to the phase in which it was sent, and only conflict-free ones are counted. Agents, generators and the audit ran `647bfd79` throughout.
The fifth that paused or lost power had 396 validators, one of them an archive node.

| Validators on `647bfd79` | Latency | Over 2 s |
| --- | --- | --- |
| No fault, 40 s | 170/315/584 | 0 |
| A join, which took 5 s | 170/298/529 | 0 |
| `fault pause` of a fifth for 20 s; the next 20 s | 163/499/949; 170/347/557 | 0 |
| `churn` for 60 s: 10 joins, 11 drains, 15 restarts and 24 crashes | 170/347/757 | 0 |
| A rolling upgrade to a second build, which took 58 s | 255/**2,016**/**3,077** | **2,770** of 273,564 |
| A fifth of the machines pause for 25 s; the next 30 s | 171/517/912; 182/356/601 | 0 |
| They lose power for 20 s; the 53 s from their start | 175/796/1,406; 187/395/965 | 0 |
| One site is really cut off for about 40 s, with its generator | 174/46,809/51,070 | 53,882, that generator's third, which P3 exempts |
| The 55 s after the heal | 208/**8,755**/**10,210** | **22,236,** in the first 10 s |
| All validators' machines lose power, and start 22 s later | The stall's transfers took up to 39,670 | Exempt |
| From the moment at which 80% served, 8 s after the start | The slowest took **11,040** | **19,476,** in the first 9 s |
| The same cut again | 187/50,479/55,143 | 54,084, exempt |
| The 34 s after the heal | 268/**9,761**/**12,814** | **13,117,** in the first 11 s |

A real heal took 5 to 10 s to reach all machines, and "after the heal" begins when it had. The count after the power loss is that of the later audit without `--follow`. The following one left 16,246 of those `unchecked`.

| Then, with `5030cb83` | Latency | Over 2 s |
| --- | --- | --- |
| A rolling upgrade to it, 84 s | 258/726/1,331 | 0 |
| `fault partition` of a site for 30 s; the next 26 s | 217/700/1,724; 259/920/1,433 | 0 |
| A rollback to `647bfd79`, 162 s | 247/591/963 | 0 |
| The upgrade again, 60 s | 259/546/975 | 0 |
| The real cut, but the site's generator reaches all sites; the 26 s after the heal | 204/**1,116**/2,043; 227/516/799 | 4 as the cut began, exempt; 0 |

Each of the five following audits compared every node, and passed P1, P2 and P5, and P4 once there had been a cut. Afterwards `audit --replay-all` executed all 56,645,424 transfers,
and found in that chain the 1,714,455 answers of the machine faults. Another audit found 4,500,000 answers from the first minutes of the chain.

**The upgrade's miss** was one episode of 2 s, just after the last batch. All validators were writing a snapshot, and each restarted one was [backfilling another 64 MiB](bugs/bug-restart-repeats-backfill.md), 136 GB in all.
One block reached 1,345 validators only by a fetch. The proposer was demoted, and so was its first backup, which had restarted 7 s earlier, so no block came for 1.3 s.
The three later rollouts synced 11, 0.2 and 0.2 GB, and had no late transfer. In the rollback the old code backfilled nothing either, probably because the histories were full by then. With one episode, the backfill is the likely cause and no proven one.

**The heal's miss needs the clients' backlog.** The last row has the same cut and the same catch-up without one, though on the later build, and nothing is late. With it, 55,000 old transfers fill the blocks while 666 validators catch up.
In the second run four proposers were demoted within 7 s, with gaps of 0.7 to 1.1 s. Two of their machines logged a second without running. A new transfer that misses its block in such a gap turns overdue after 1.5 s, and then waits behind the whole backlog:
three that I traced were sent once, and waited 8 to 9 s for a block while newer ones overtook them. Nine in ten of the late ones entered through the sites that had never been cut off.
The power loss left a backlog of 150,000 and had two demotions. I did not trace it.

### Above the reference load

The same network ran `5030cb83`, with histories that were being pruned. The two long runs were under `audit --follow`, which compared all nodes and passed all but P3.

| Run | Result |
| --- | --- |
| 30,000/s for 180 s | 591/**2,018**/**4,900**, with **52,554** of 5,076,000 over 2 s, in three episodes. No demotion. The generators sent 1% over 743 ms late, and an audit read the archives at first |
| 20,000/s; 25,000/s, for 15 s each and not audited | 441/844/1,186; 1,498/**5,407**/**7,050**. The audit of the run above was still reading |
| 60,000/s for 60 s, three times that capacity | **25,600/s** were answered until the backlog had gone after 140 s, and 18,000 to 38,000/s in each 10 s of the first 120. No demotion, 19 million refusals, and at most 296 MiB resident, or 308 on an archive node |
| 5,000/s, from 9 s after that backlog | 230/370/574. The replay's own start took 5 s, so the fifth second was not measured |

So **30,000/s miss their goal on these machines,** whose capacity was about 20,000/s by two short probes. The overload kept more than that capacity, but only 86% of the 29,800/s that the first run carried.
In both long runs the slowest validators were **evicted,** and rejoined by themselves, most of them as the load ended: the roster fell to 1,959 and to 1,925. I did not run release 4 on these machines.

**The evictions followed the rule.** A validator that lacks an accepted block [stops its heartbeat](failure-detection.md#liveness), so 60 s behind count as 60 s of silence. The logs show 39 and 79 returns through `joining`.

- They are the validators of slow machines: 12 machines in the first run and 24 in the second, mostly three or four on each. 94 of the 101 logged that their process had not run, against 250 of the other 1,899.
- Twenty caught up just as their eviction took effect, which dates its block. Each had reported `lagging` at least 57 s before that block, and `serving`, which allows a lag of 1.5 s, for at most 15 of the last 60 s.
- The other 98 had not been `serving` for 67 to 188 s when they returned. Their logs do not date the eviction, and none suggests the 3 s rule. A counter that stands still does not wrap, so the period of 410 s is not the cause.

A suspect gets no relayed blocks, which might keep it behind. With 24 simulated validators at 5,000/s it did not: one whose core was up to six times slower caught up from a pause of 1 s, and one that was eight times slower lagged without a pause too.
That was not measured at full size. The manual had not said that a running node can be silent, and now does. `TestValidatorThatLagsForTheEvictionTimeoutIsEvictedAndRejoinsUnderLoad` shows the behavior.

The round used 511 core-hours.

## Fifth round

**Question.** Build A is `57cfca99`. Build B adds [the last attempt](bugs/bug-late-beside-healed-backlog.md) against late transfers after a heal: an entry node always limits overdue transfers, to a quarter of its window.
On 2,000 real validators at 5,000/s, does B keep P3, or come much closer, after the heal of a site whose client has a backlog, and what does it cost in an overload? The simulator shows only a part of the cause.
B is to be used only if it is clearly better after the heal, costs under 10% of the overload's goodput, and passes the existing tests.

**B is not better after the heal, its overload's goodput was 36% lower, and it fails six existing tests, so it is not in use. No answer was lost or wrong. Both builds missed P3 after every heal and power loss, and one of two rollouts did.**

These machines had no IFMA, so their figures are not comparable with the fourth round's. The network started from its genesis. The three archive nodes had four-core hosts, and lost no unsynced write.
Agents, generators and the audit ran A. Each row is one phase at 5,000/s, in this order. Only conflict-free transfers are counted, by the time of their send. Each cut lasted 37 to 43 s, and left a backlog of 54,000 to 58,000.
A heal took 5 to 9 s to reach all machines, and its row begins when it had.

| Build | Phase | Latency | Over 2 s |
| --- | --- | --- | --- |
| A | No fault, the network's first load | 183/**1,278**/1,668 | 0 |
| A | The 47 s after a heal | 199/**4,314**/**9,284** | **16,531** |
| A | The 30 s after a heal | 834/**15,925**/**16,644** | **52,617** |
| A to B | A rolling upgrade, 58 s | 260/965/1,519 | 0 |
| B | The 57 s after a heal | 194/**4,705**/**8,271** | **19,085** |
| B | The 31 s after a heal | 3,174/**25,281**/**29,149** | **104,364** |
| B | No fault | 171/305/545 | 0 |
| B | The 42 s after a heal | 1,659/**24,096**/**28,401** | **92,150** |
| B | All validators' machines lose power for 21 s; from the second of the first answer | The slowest took **14,786** | **13,354** |
| B | 60,000/s for 30 s | All were answered in 148 s: **12,200/s**, or 15,400/s in the first 89 s | |
| B to A | A rollback, 366 s, from 54 s after that backlog | 188/**2,283**/**7,515** | **18,945** |
| A | The 36 s after a heal | 380/**16,148**/**18,300** | **43,163** |
| A | The same power loss | The slowest took **7,030** | **6,125** |
| A | 60,000/s for 30 s | All were answered in 95 s: 18,900/s, or 19,700/s in the first 89 s | |

Six following audits covered these runs. Each compared all 2,000 nodes, passed P1, P2, P4 and P5, and failed P3.

**The heal.** Three runs of each build, with this spread, do not show that B is worse, but they rule out the simulator's tenfold gain.
In B's second heal the proposer changed 15 times in 30 s, and the network answered 500 to 4,500/s for 14 s. Blocks still held up to 10,743 transfers, and even some of under 500 took about a second to decide.
So a smaller window for overdue transfers does not prevent the repeated takeovers, which the simulator does not reproduce. They are the next thing to trace.

**The overload** ran once for each build. B answered about 500/s for 23 s near its end, while 85,000 transfers were outstanding. That was not traced.

**The rollback** waited four minutes for its first batch, seven validators on three slow machines that imported blocks barely as fast as the network accepted them. No transfer was late meanwhile.
All but 42 of the late ones were sent within 7 s, as the next batch of 300 returned, and the network answered about 100/s for two of those seconds. The cause was not traced: later restarts had erased the blocks' times.
It was not a backfill: the median node synced under 1 kB, and all 1.1 GB. The upgrade synced 0.2 GB.
Neither rollout tests [the backfill's limit](bugs/bug-restart-repeats-backfill.md): every node held the whole chain in the first, and had begun to prune it in the second.

The round used 308 core-hours.
