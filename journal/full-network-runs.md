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
