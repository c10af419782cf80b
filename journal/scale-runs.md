# Runs on many machines

[docs/performance.md](../docs/performance.md) has today's figures and the method. This lists every run, in order. All used virtual machines, agents, three
sites at 30, 50 and 70 ms, 1,000,000 accounts and 3% double-spends. Latencies are p50 / p99 / slowest in milliseconds, for conflict-free transfers.

## Four-core machines

| Commit | Validators, machines, MTU | Run | Result |
| --- | --- | --- | --- |
| `a4da98e` | 18, 6, 1,500 | 5,000/s | 184 / 292 / 482 |
| | | Power loss on one machine, on all, and on all again 0.4 s into the restart | All 240,000 answers in the chain; P1, P2 pass. **P3 failed**: 2.7 s behind the backlog. Fixed in `2ed5e46`. |
| `2ed5e46` | 504, 63, 60,000 | 5,000/s; 10,000/s | 401 / 622 / 874; 414 / 595 / 736 |
| | | 20,000/s; 25,000/s | 542 / 850 / 1,341; 611 / 855 / 1,255. The generators were 94 and 163 ms late at p99. |
| | | A fifth paused, three times | Slowest 1,510, 1,228 and 1,519 |
| | | One site cut off for 8 s | 955 / 1,773 / 2,064 |
| `d3c981a` | 2,000, 250, 60,000 | 5,000/s for 20 s; for 180 s | 433 / 644 / 822; 413 / 613 / 1,264 |
| | | 50 machines paused for 12 s | 486 / 1,319 / 1,625; the audit passes |
| | | One site's machines cut off for 15 s, its load generator too | 478 / 2,769 / 3,255; P1, P2 pass. The audit was not told of the cut, so it applied P3 with 67% connected, and failed it. |
| | | Three-way partition for 10 s, then `add --count 5` | Nothing pending; P1, P2, P4 pass; `add` took 12.9 s |
| | | Power loss on 50 machines, then on all | Nothing pending or lost; P1, P2 pass. **The audit fails P3** (11.1 s); see below. |
| `93fd5cc` | 200, 25, 1,500 | 5,000/s | 408 / 588 / 1,009 |
| | | A fifth paused, three times | Slowest 1,579, 1,213 and 1,228 |
| | 20, 3, 1,500 | 5,000/s | 194 / 287 / 442 |
| `cc19e6c` and `baseline` | 504, 63, 60,000 | 10,000/s, alternately, three times each | p99 764, 729 and 740, against two runs with 130,019 and 70,496 pending and one at 2,286 |
| `cc19e6c` | | 10,000/s warm; 20,000/s; 25,000/s | 395 / 582 / 833; 484 / 851 / 1,146; 518 / 835 / 1,394 |
| | | 30,000/s | 1,484 / 16,425 / 22,305: over the ceiling of 4,096 transfers in 155 ms |
| | | A fifth paused, three times, just after that overload | Slowest 1,444, 1,931 and 1,507. The second was not traced. |
| | | Power loss on all machines, and again 2 s into the restart | P1, P2 and P3 pass, with the audit's corrected notion of "up" |

One audit of the 180 s run overlapped the pause that followed, and reported the paused nodes' chains as unchecked. Repeated afterwards, it passed on all 2,000.

We expected the proposer's fan-in, the start-up stampede or the address gossip to break at 2,000 validators. None did. What bounds the size is the machines'
network stack: a validator's process uses 6% of a core, while a machine with eight of them is 57% busy, seen from outside.

After that power loss on 250 machines, validators served again about 9 s after their agents. The audit had counted them as up after 3 s; it now uses the time at which each first served
([promise-check.md](promise-check.md) has the review). In the full-size check below they served within 1.8 s.

## Rehearsals of the full-size check

| Validators, machines | Run | Result |
| --- | --- | --- |
| 12 to 18, 6 | Steady; a host paused; churn; power loss on all | Pass |
| | Three-way partition | **P3 failed**, 24 s, with three or four validators on a core |
| 240, 120 of one core | Every phase but power loss and the cut site, several times | They led to [failover.md](failover.md), [racing-proposers.md](racing-proposers.md) and [small-machines.md](small-machines.md), which list them |
| | 10,000/s and 15,000/s, after the change to the relay | 468 / 614 / 709; the collapse in [small-machines.md](small-machines.md) |

## The full-size check on 995 one-core machines and an archive host (`a72b2b7`)

Generating the 50 million transfers took 268 s, and `up` 32 s. Applying a partition to all machines took 21 s, so a cut planned for 20 s stalled the network for about 45.

| Phase | Result |
| --- | --- |
| Three proposers, on a chain of their own | Warm-up 5,280 / 17,465 / 33,010; then 6,038 / 27,951 / 54,641. **P3 failed** |
| Steady | Warm-up 844 / 1,492 / 1,777; then 717 / 2,060 / 31,783. **P3 failed**. The slowest of a typical second took 1.0 s. The 32 s were the backlog's random turns, fixed in `31cec08` |
| 198 hosts paused | 736 / 1,069 / 1,297. P3 passes. P2 is `unchecked`: one node was four blocks past the end of the reference chain that the audit had read. The next audit compared it |
| Three-way partition, then power loss on a fifth and on all, in one load | 1,739 of 750,000 were still pending 90 s after the load. **P3 failed**, 152 s. P1, P2, P4 and P5 pass, but P5 covered no first read after the restart |

We expected the step from 120 machines to 995 to cost one relay hop. It also raised the cost of every packet, and left no capacity for a backlog. Churn and the cut site were not run, to keep
machine time for a second check.

## The full-size check on 250 four-core machines (`158c6b3`)

[docs/performance.md](../docs/performance.md) has the table. Generating took 163 s and `up` 4.9 s. Each phase ran once, after a warm-up of 4 s for each network (p99 1,166 and 670 ms).
A last replay of 12 s at 10,000/s gave 463 / 683 / 856, and passed.

The load generators had two cores each and the operator's machine four, half of what they had in the first check. They sent 58 to 201 ms late at p99, against 3 to 5 ms there, and that counts as latency.

**The three-way partition failed P3**: three seconds after healing, some transfers took up to 2,133 ms. Blocks were being accepted on time. For 1.4 s a part of the answers and of the new
transfers stood still and then arrived together, and the send lag reached 811 ms at p99, so we first suspected a load generator. Its client had also moved transfers 2,866 times. It moves them from any node that is
150 ms behind, and the next node takes such a backlog for new transfers. Old transfers now stay with such a node. On one busy machine, with 150 validators at 5,000/s and a
three-way cut of 12 s, run alternately:

| Client | Slowest transfer that P3 covers, ms | Resends |
| --- | --- | --- |
| Before | 962, **2,518**, 1,958 | 15,851, 55,692, 38,930 |
| After | 1,435, 1,019, 946 | 17,007, 17,532, 14,455 |

So the failure reproduces without a remote generator, and the change removes it there. It has not run at full size, where the failure therefore stands.

## Release 1's published figures

Latencies are p50 / p99 / slowest in milliseconds. Queries are a second for the median validator, and memory is the highest peak of any process.

**On 250 machines with 8 validators each**, all but the archive host with four cores, at commit `158c6b3`:

| Phase | Conflict-free | Conflict groups | Queries | Memory | P1 | P2 | P3, and the slowest that it covers | P4 | P5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady, 150 s | 437 / **660** / 1,011 | 452 / 681 / 982 | 399 | 176 MiB | pass | pass | pass, 1,011 | – | pass |
| `--proposers 3`, 40 s | 709 / **1,178** / 1,513 | 725 / 1,187 / 1,510 | 377 | 151 MiB | pass | pass | pass, 1,512 | – | pass |
| 50 machines paused for 7 s | 491 / 1,051 / 1,698 | 505 / 1,084 / 1,605 | 405 | 192 MiB | pass | pass | pass, 1,697 | – | pass |
| Churn: 36 actions and 5 more nodes | 433 / 610 / 900 | 445 / 637 / 901 | 397 | 192 MiB | pass | pass | pass, 899 | – | pass |
| One site cut off for 17 s | 931 / 2,148 / 2,825 | 977 / 2,200 / 2,623 | 394 | 192 MiB | pass | pass | pass, 813 | pass | pass |
| Three-way partition for 17 s | 1,426 / 21,086 / 23,372 | 1,522 / 21,119 / 22,795 | 392 | 221 MiB | pass | pass | **fail, 2,133** | pass | pass |
| Power lost on 50 machines | 496 / 932 / 1,118 | 509 / 947 / 1,107 | 401 | 221 MiB | pass | pass | pass, 1,117 | – | pass |
| Power lost on all | 447 / 10,183 / 16,611 | 458 / 10,273 / 15,861 | 389 | 169 MiB | pass | pass | pass, 775 | – | pass |

- Every transfer was answered, and every validator's chain was compared. The query rates over 400 come from the timing of the two readings; the script checks the cap.
- Fresh nodes served within 4.0 s of starting, and `add --count 5` took 10.8 s. After the total power loss, every validator served within 1.8 s of starting.
- The slowest transfer around the pause itself took 1,260 ms. The 1,698 ms, which **misses the goal of 1.5 s**, came when the machines resumed.
- The load generators had only two cores, and sent 58 to 811 ms late at p99. That is part of these latencies.
- The likely cause of the P3 failure is that clients moved their backlog between nodes. With 150 validators, one run of three failed so before `f761051`, and none of three after.
  That fix has not run at this size.

**On 995 one-core machines with 2 validators each** and the archive host, at commit `a72b2b7`, **the latency goals are missed**:

| Phase | Conflict-free | Conflict groups | Queries | Memory | P1 | P2 | P3, and the slowest that it covers | P4 | P5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady, 60 s | 717 / **2,060** / 31,783 | 750 / 2,101 / 19,429 | 420 | 167 MiB | pass | pass | **fail**, 31,782 | – | pass |
| `--proposers 3`, 45 s | 6,038 / **27,951** / 54,641 | 6,111 / 28,377 / 50,006 | 352 | 261 MiB | pass | pass | **fail**, 54,640 | – | pass |
| 198 machines paused for 7 s | 736 / 1,069 / 1,297 | 770 / 1,098 / 1,251 | 383 | 183 MiB | pass | unchecked on one node | pass, 1,296 | – | pass |
| Three-way partition for 45 s, then power lost on a fifth and on all | 51,347 / 188,350 / pending | 54,166 / 189,268 / pending | 401 | 261 MiB | pass | pass | **fail**, 151,519 | pass | pass, but no first read was seen |

Churn and the cut site were not run there, and the query cap was not checked. With three proposers at 1,000 transfers/s the median machine was already 75% busy, while a
validator's own process used at most 14% of a core at 5,000/s. What remains lets the relay's senders carry 5,000 to 6,500 transfers/s, so a backlog hardly drains ([small-machines.md](small-machines.md)).

### Release 1 by size and rate

Costs are those of the median validator, with the worst in parentheses. The worst senders are the relay's roots.

| Validators | Machines | Rate | p50 / p99 | p99 of conflict groups | CPU, share of a core | Bytes sent |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 250 of four cores | 5,000/s | 437 / 660 ms | 681 ms | 6.9% (16%) | 0.9 (3.8) MB/s |
| | | 10,000/s | 463 / 683 ms | 696 ms | 8.0% | 0.9 (6.9) MB/s |
| 240 | 120 of one core | 5,000/s | 430 / 545 ms | 548 ms | | |
| | | 10,000/s | 468 / 614 ms | 627 ms | 7.9% (11%) | 0.5 (6.4) MB/s |
| | | 15,000/s | 603 / 831 ms | 841 ms | | |

The rows for 240 validators are from builds just before commit `8ff818c`. These are older, from `cc19e6c`, with 504 validators on 63 four-core machines for 20 s. The first two ran alternately, 2 s after `up`.

| Rate | p50 | p99 | p99 of conflict groups | CPU, share of a core |
| --- | --- | --- | --- | --- |
| 10,000/s | 406, 405, 397 ms | 764, 729, 740 ms | 794, 743, 753 ms | 7.8%, 7.4%, 7.6% |
| The same at `baseline`, which fails P3 | pending, 1,431, 1,334 ms | pending, pending, 2,286 ms | pending, pending, 2,517 ms | 28%, 27%, 25% |
| 20,000/s | 484 ms | 851 ms | 887 ms | |
| 25,000/s | 518 ms | 835 ms | 861 ms | |
| 30,000/s, which fails P3 | 1,484 ms | 16 s | 16 s | |

The ceiling of a large roster is 26,500/s: one block of 4,096 transfers every 155 ms. At an MTU of 1,500, 20 validators gave 194 / 287 ms and 200 gave 408 / 588 ms (`93fd5cc`).
