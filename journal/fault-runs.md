# Fault runs on real processes

Every run of `scripts/faults/`, by a checker who had not written the code under test. Three emulated sites, 3% double-spends, one
32-core AMD EPYC virtual machine shared with builds and other networks, some of them other runs in this list. "Load" is the
one-minute load average. For about five minutes it was 380 to 660, with CPU pressure near 88%. The four runs of these scripts in that
interval all missed a time limit, and in none did P1, P2, P4 or P5 fail. Each was repeated once, with the same limits.

## Stopping 20% of 100 validators at 2,000/s

| Run | Commit | Signal | Roles stopped | Load at the stop | p99, ms | Slowest, ms | Queries/s over 1 s, 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | c1c05d9 | STOP | all | 50 | 698 | 1,419 | 539, 409 |
| 2 | d96e3cc | STOP | proposer | 51 | 704 | 1,238 | 540, 411 |
| 3 | d96e3cc | STOP | proposer, backup | 74 | 777 | 1,060 | 541, 413 |
| 4 | 8c93fbd | STOP | random | 90 | 528 | 702 | 513, 411 |
| 5 | bd2cf58 | | collectors | | | did not start | |
| 6 | bd2cf58 | STOP | all | 103 | 836 | 1,391 | 500, 409 |
| 7 | bd2cf58 | KILL | all | 83 | 697 | 1,450 | 530, 413 |
| 8 | bd2cf58 | KILL | proposer, backup | 90 | 733 | 1,049 | 519, 410 |
| 9 | bd2cf58 | KILL | random | 67 | 529 | 675 | 535, 412 |
| 10 | bd2cf58 | STOP | all | 57 | 653 | 1,351 | 539, 411 |
| 11 | e427326 | STOP | collectors | 522 | 3,690 | **3,984: fail** | 422, 405 |
| 12 | aae9670 | STOP | collectors | 42 | 851 | 1,514 | 495, 410 |
| 13 | cc19e6c | STOP | all | 42 | 738 | 1,527 | 511, 410 |

- "All" is the proposer, its first backup and six collectors in each site, which is exactly 20 nodes. Roles are read just before
  the signal, so a term that ends in between would go unnoticed.
- Run 5: `up` failed, because another process had bound a node's API port after the launcher chose it. Port claims live under
  `TMPDIR`, and the machine had three claims directories, so the likely cause is another launcher. The error named the port. Not fixed.
- Run 11 was CPU starvation: 18,528 of 37,600 transfers were late, every second before the stop was already over 2 s, and the sender
  itself ran up to 2.6 s late.
- The query check allows 400 a second plus 180 in any interval: the bucket's 140, and 40 for a counter that is 100 ms old. It was
  set from the code before the first run. So the cap is a mean, and single seconds exceed 400.

## Partitions of 60 s, 30 validators at 2,000/s

| Split | Commit | Load | First and last node resume, s | Backlog answered, s | Verdict |
| --- | --- | --- | --- | --- | --- |
| halves | 8b63235 | 47 to 121 | 0.24, 0.49 | 4.0 | pass |
| sites | 8b63235 | 127 to 636 | 1.89, **3.40** | 35.1 | fail, also P3 (28.4 s) |
| one-site | e427326 | 460 to 659 | 1.74, **5.49** | 0.2 | fail, also P3 (2.6 s, late from the first row) |
| sites | aae9670 | 36 to 81 | 0.42, 0.66 | 4.4 | pass |
| one-site | aae9670 | 36 to 81 | 0.59, 0.80 | 0.3 | pass |
| halves | cc19e6c | 24 to 47 | 0.21, 0.42 | 3.4 | pass |

In the failed `sites` run a status request took up to 3.3 s and the sender ran 5.7 s late. The two nodes examined held nothing
pending for the last 10 s, so the end of that backlog was probably in the starved client.

**A bug behind the starvation.** My first guess for `one-site` was starvation too. But the slow node used almost no CPU while it
stayed at height 98 for 3 s after healing. A stalled node probes two peers, which takes the 2 s timeout across a partition, and then
backs off for 2 to 4 s. Neither wait ended when the engine heard of a higher block. 5bacafe cancels both. Old and new ran side by
side, once (`--split one-site --cut-seconds 20 --rate 1000`, load 78 to 87): the last node resumed after 3.79 s and 0.85 s.

## Soak: 20 validators, three proposers, 5,000/s, a five-minute stall

| Commit | Load | Memory, MiB | Undecided | Pending | Pooled | Disk, MiB | Backlog cleared | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c1c05d9 | 21 to 659 | 445 | 95 | 8,192 | 65,536 | 1,605 | about 300 s | **P3 fails** |
| 46c3acd | 26 to 95 | 225 | 20 | 8,192 | 59,051 | 953 | about 60 s | pass |

A 12-second trial of the script on six validators passed. The first full run kept every cap, and showed three problems:

1. **One site's transfers starved under racing proposers.** Twice in the 450 s before the stall, the transfers of one site waited
   2.07 and 2.87 s while the height rose normally and the other sites were unaffected. Resends went to that site's own proposer,
   whose blocks kept losing. 46c3acd resends to every racer. The slowest transfer in the same 450 s was then 896 ms.
2. **The generator stopped being open loop.** It held at most 500,000 transfers, so those scheduled after healing waited in it for
   up to 276 s, which P3 counts. `replay --max-unanswered` is new, and the script sets it to 3,000,000. This changes the workload:
   the validators now face the whole backlog. A second checker confirmed that it is at least as strict.
3. **The log is bounded in blocks, not bytes.** Starved proposers built many rivals of 4,096 transfers, each is logged, and the log
   is pruned only at snapshots. A validator passed its budget of 1 GiB. Not fixed.

The second run also had backlog priority (2ed5e46) and a quieter machine, so the two rows do not isolate any one change.

## Overload, 12 validators

| Offered a second | Commit | Load | Result |
| --- | --- | --- | --- |
| 30,000 for 10 s | 4d34123 | 612 | 11,555 accepted/s, p99 14.5 s; the sender ran 10.6 s late. No use for calibration |
| 40,000 for 10 s | 4d34123 | 460 | 31,793 accepted/s, p99 3.1 s; the sender ran 2.0 s late. The same |
| 40,000 for 10 s | 55c6f59 | 64 to 72 | p99 274 ms, no 429. The ceiling is ten blocks of 4,096 a second, so this is the sustainable load |
| 120,000 for 15 s | aae9670 | 37 to 57 | Pass: 39,335 accepted/s, 676,956 refusals, 263 MiB, 2 undecided blocks |

The first three rows are `scripts/measure-load.sh`; its audit failed in the first two, and it prints only the verdict. In the last,
P3 fails, as it must above capacity, and the script checks P1 and P2. The generator reached its bound of 500,000 unanswered, five
times what the validators hold, and from then on sent only as answers came. The refusals are those of the transfer stream; this run
makes no plain `POST`.

## Restarts

One run, at 8b63235, load 47 to 156: 28 starts, 1,704 responses before the first reads, all 503. It passed. The audit exempted half
of its transfers from P3, apparently because `fault start` records no `ready` event and the audit then counts a node as down for
30 s. The slowest transfer, in a run that kills every validator, took 2,430 ms.

## Churn, 100 validators at 1,000/s

| Length | Commit | Load | Actions completed | Slowest, ms | Audit |
| --- | --- | --- | --- | --- | --- |
| 2 minutes | ecbb6d7 | 67 to 130 | 120 of 120 | 922 | **P5 fails** three times |
| 30 minutes | 2fbd29d | 26 to 137 | 1,800 of 1,800 | 1,352 | pass; P4 unchecked, since no side lost its quorum |

The trial's three violations were reads at height 0 from nodes that churn had drained and deleted. That matches a bug in the audit,
fixed in a2bb887: it kept polling a deleted node's port after another network took it. The long run used `--retention 32MiB` to fit the disk.

## After the last changes

At `535bd8a`, with a load average of 1 to 16. Every audit passed.

| Script | Result |
| --- | --- |
| `stop.py --roles proposer,backup,collectors`, twice | Slowest conflict-free transfers 1,371 and 1,493 ms; at most 412 queries a second over 10 s |
| `partition.py --split sites` | Nothing accepted during the cut; every node resumed within 0.96 s; 112,802 pending transfers answered in 3.9 s |
| `restart.py` | Every check passed |
| `measure-load.sh` with `60 5000 60`, and with `--proposers 3` | p99 368 and 991 ms; conflict groups 369 and 1,001 ms; 2,269 conflicts met in rival blocks |

## After the changes to failover

Repeated by a model that wrote none of the product, with the default limits, timing and workload unless stated. From `partition.py` to `snapshots.py`, two ran
at a time, and the virtual machine lost up to 45% of its time to steal. [promise-check.md](promise-check.md) has the two runs of `promises.py` at `31cec08`, of which one
failed. Every run below passed.

| Script | Commit | Load | Result |
| --- | --- | --- | --- |
| `stop.py` | `a72b2b7` | 9 to 10 | Slowest 942 ms |
| `stop.py --action kill` | `a72b2b7` | 8 to 11 | 922 ms |
| `stop.py --rate 5000` | `a72b2b7` | 10 to 13 | 819 ms; 966 ms with the audit's probes |
| `overload.py` | `a72b2b7` | 9 to 13 | 37,554 accepted/s, 267,127 refusals, 239 MiB. The sustainable rate was not measured again |
| `turnover.py` | `a72b2b7` | 7 to 11 | All replaced in 36 s; slowest 383 ms |
| `growth.py` | `31cec08` | 4 to 11 | 79 s up, 55 s down; slowest 812 ms |
| `join.py --transfers 5000000` | `31cec08` | 4 to 14 | 4.6 to 5.0 s for one node, 9.3 s for 20 (limit 9.8); backfill at 172,413 transfers/s |
| `partition.py --split sites` | `31cec08` | 12 to 16 | Resumed in 0.57 s; backlog answered in 6.8 s, where it had taken 3.9 |
| `partition.py --split halves` | `31cec08` | 14 to 32 | 0.45 s; 6.6 s |
| `partition.py --split one-site` | `31cec08` | 17 to 25 | 1.49 s; 0.35 s |
| `restart.py` | `31cec08` | 14 to 20 | 28 starts, 1,508 responses before the first reads, all 503 |
| `disks.py` | `31cec08` | 11 to 32 | First read after 1.5 to 2.0 s, first vote after 5.0 to 5.6 s |
| `minority.py` | `31cec08` | 7 to 34 | Evicted after 74 s; voting 6 to 15 s after healing |
| `snapshots.py` | `31cec08` | 7 to 34 | p99 294 ms during five snapshots, 281 ms outside |
| `soak.py --seconds 420 --stall-seconds 180` | `31cec08` | 19 to 36 | Shortened for lack of time. 231 MiB of memory, 307 MiB of disk; backlog cleared in 50 s. Slowest covered transfer 1,807 ms, sent 10 s after healing; the earlier full run had 1,058 ms. Not traced |
| `churn.py --seconds 210` | `31cec08` | 23 to 66 | Shortened likewise. 210 of 210 actions; slowest 1,009 ms |

**A bug that these networks are too small to show.** `8ff818c` rounded a node's income for resending its backlog at random, to whole datagrams.
The wait for a node's turn was then exponential, with a mean of 6 s at 2,000 validators, and the slowest node sets the tail. It was found
by reading. `31cec08` makes the turns periodic, with a random phase. In the simulator, with 600 validators at 300 transfers/s and a
three-way partition of 6 s, the last answer came 7.05 and 8.4 s after healing before, and 2.2 and 2.55 s after (two seeds).

The fix shifted the simulator's random draws, and `TestNetworkResumesAfterAStallBeyondEveryTimeout` then failed its precondition that n0 holds
an undecided block. That was false for 9 of 100 seeds before the fix and 11 after, and in all of them the other side held one and the
network resumed within 3 s. The test now accepts either side; its seed and limits are unchanged. 600 seeds of `sim --roster-changes --max-nodes 20` passed.

## After the fixes to racing and to the client's backlog

At `fd1b989`, by a model that wrote none of the product. Each script ran once, one after the other, with the default limits. The only other load was
at most one core of a simulator at the lowest priority. Every check passed.

| Script | Load | Result |
| --- | --- | --- |
| `promises.py --seed 11` | 6 to 25 | Slowest 1,509 ms. Run 10 in [promise-check.md](promise-check.md) |
| `partition.py --split sites` | 4 to 6 | Nothing accepted during the cut; resumed in 0.53 s; 112,799 pending transfers answered in 6.45 s; slowest covered transfer 361 ms |
| `stop.py --rate 5000` | 9 to 16 | p99 695 ms; slowest 1,108 ms, where `a72b2b7` had 819. The seeds differ, and the difference was not traced. At most 414 queries a second over 10 s |

## The figures that release 1 published

### Stopping 20% at once

`stop.py`: 100 validators (load average 8 to 16). The 20 stopped are the proposer, its first backup and all 18 collectors; `--roles`
chooses others. The limit for every conflict-free transfer, including those in flight, is 2 s.

| Transfers/s | Signal | p99, ms | Slowest, ms |
| --- | --- | --- | --- |
| 2,000 | SIGSTOP | 700 | 942 |
| 2,000 | SIGKILL | 710 | 922 |
| 5,000 | SIGSTOP | 695 | 1,108 |

The script also checks that no validator exceeds its query rate by more than 78 queries in any interval: 65 that it may save up, and 13 for the age of a status.

### Partitions

`partition.py`: 30 validators at 2,000 transfers/s, cut for 60 s. No side without a quorum accepted a block with a transfer sent
after the cut, and every transfer got its answer. Times run from the `fault heal` command.

| `--split` | During the cut | Every node accepts again (limit 3 s) | Last pending transfer answered | Load average |
| --- | --- | --- | --- | --- |
| `halves` | Both sides stall | 0.45 s | 6.6 s, of 112,809 | 14 to 32 |
| `sites` | All three stall | 0.53 s | 6.5 s, of 112,799 | 4 to 6 |
| `one-site` | That site stalls. Clients fail over, and the slowest transfer takes 547 ms | 1.49 s | 0.4 s, of 389 | 17 to 25 |

### A long stall

`soak.py`: 20 validators with `--proposers 3` at 5,000 transfers/s for 20 minutes, split three ways for the middle five. These figures
are from a shorter run, `--seconds 420 --stall-seconds 180` (load average 19 to 36). All five promises pass. The backlog of 900,000
transfers cleared in 50 s, and from 3 s after healing no new conflict-free transfer took over 1,807 ms.

| On any validator | Peak | Limit |
| --- | --- | --- |
| Resident memory | 231 MiB | 512 MiB |
| Disk, except on an archive node | 307 MiB | 1 GiB |
| Undecided blocks | 14 | 256 |
| Pending transfers | 6,145 | 8,192, or 6,144 without a quorum; then 429 |
| Pooled transfers | 42,304 | 65,536 in release 1, and now 32,768 |

![Height, memory, undecided blocks and pools over 7 minutes](soak.svg)

### Overload

`overload.py`: 12 validators are offered 120,000 transfers/s for 15 s, three times the chain's capacity (load average 9 to 13).
The height rose by 8 to 10 every second, at 37,554 accepted transfers/s, and 267,127 submissions were refused with the transfer
stream's equivalent of 429. The client held the excess, so the slowest transfer took 45 s. All 1,800,000 got an answer, and every
answer matched the chain after SIGKILL of all validators.

### Crashes during checkpoints

`checkpoints.py`: 7 validators with `--proposers 3` at 20,000 transfers/s for 2 minutes (load average 5 to 29). All are killed whenever
one begins to write a [checkpoint](../docs/storage.md), which happened 46 times. All 2,400,000 transfers got an answer that matches the chain, and
no disk but an archive's passed 329 MiB.

### Reads after a restart

`restart.py`: 20 validators at 2,000 transfers/s (load average 14 to 20). Each killed node is polled every 2 ms from its start. It
answered only 503 before its first read.

| Killed | Highest height seen before the start | Lowest first read | Slowest first read |
| --- | --- | --- | --- |
| One node, started at once | 52 | 56 | 0.32 s |
| One, for 5 s | 146 | 154 | 0.86 s |
| Four, for 10 s | 293 | 300 | 0.82 s |
| One, started behind a partition that heals after 5 s | 372 | 428 | 5.82 s |
| All 20 | 470 | 471 | 0.69 s |
| One, for 70 s, past its eviction timeout | 1,197 | 1,211 | 1.50 s |

### Churn

`churn.py`: 100 validators at 1,000 transfers/s for 30 minutes, with one action a second. These figures are from a shorter run,
`--seconds 210` (load average 23 to 66). All 54 joins, 45 drains, 56 restarts and 55 crashes completed. Conflict-free transfers took
387 ms at the median, 558 ms at p99 and 1,009 ms at most. `audit --follow` passed P1, P2, P3 and P5 over 154 nodes and 165 first reads.
It reports P4 as `unchecked`, because churn never costs the quorum.

## After the rewrite of the engine

The last section has one run of `stop.py` (twice), `partition.py` (twice), `restart.py` and `overload.py` at `11545cb`, on eleven cores. All six passed at the first attempt.
`soak.py` (9 validators, 60 s) and `churn.py` (20 validators, 40 s) ran only as short trials on three cores, and passed. Two other trials crashed:
`stop.py` on sites too small to have collectors, which is fixed, and `checkpoints.py` with three validators, since it needs one that is not an archive.

## After the last round of fixes

One 32-core machine with one disk, which other tests shared. No run lost an answer or split a chain.

| Run | Commit | Cores | Result |
| --- | --- | --- | --- |
| `soak.py` | `950c872` | 8 | Exit 1: 476 transfers late, by up to 69 s, [because `replay` stalled](bugs/bug-replay-stalls-on-its-lease.md) |
| `soak.py` | `7162692` | 9, beside `churn.py` | Exit 1: slowest 2,315 ms, while the backlog drained. The greatest send lag fell from 1,138 to 116 ms |
| `churn.py` | `ed97797` | 6, saturated | Exit 1: slowest 15 s, with a send lag of up to 9.6 s. All 1,315 actions completed |
| `checkpoints.py` | `7162692` | 9, beside `churn.py` | Exit 1: only two kills met a checkpoint, and it needs three |
| `checkpoints.py` | `2fb526d` | 12 | Exit 0, with five kills |
| `soak.py` | `bb57ce7` | 32, beside `churn.py` and other tests | Exit 0: slowest 1,999 ms |
| `churn.py` | `bb57ce7` | The same, with data on tmpfs | Exit 0: slowest 740 ms. All 1,800 actions completed |

A model's own client then sent 140 transfers a second to 540 validators on 26 cores, whose idle share was 10 to 40%. Each row is one run.

| Faults | Data | Slowest conflict-free transfer |
| --- | --- | --- |
| None; a fifth paused, killed, on slow links or cut off inbound, in four layouts; cut links; three-way partition | Disk | Under 2 s in 24 of 25 phases. 2,309 ms with a fifth of the nodes, all in the proposer's site, cut off inbound, at 9% idle |
| A site cut off, which is outside P3 | Disk | 2,170 ms |
| All killed | Disk | [`fault start` failed](bugs/bug-process-ends-during-inspection.md), which ended that run before its comparison with the chain |
| All killed, joins, drains, churn, a rolling restart | tmpfs | 826 ms |
| A fifth wiped | tmpfs | 3,112 ms, at 0% idle |
| A site evicted, or down during joins, which is outside P3 | tmpfs | 3,967 ms |
| `--proposers 3`: none, a fifth paused or killed, three-way partition, churn | Disk | 1,859 ms |

### 2,000 validators

At `663088a`, alone on the 32 cores, with data on tmpfs, `GOMAXPROCS=1` and `--receive-interval 20ms`. The load was 5 transfers a second, and 7 to 15% of the CPU time was idle.
All 2,599 final answers matched the chain, and 836 block IDs matched across nodes. Each row is one run.

| Faults | Slowest through a healthy node | Slowest in `replay`, through any node |
| --- | --- | --- |
| None | 435 ms | 1,848 ms |
| The proposer and the oldest fifth paused | 2,752 ms, while they resumed at 0% idle | 6,458 ms |
| A fifth killed | 1,252 ms | 4,380 ms |
| Three-way partition, with nothing accepted in it | 584 ms | 485 ms |
| Churn, which achieved 21 joins and no other action | 1,758 ms | 3,359 ms |
| `--proposers 3` | 443 ms | 3,664 ms |
| `--proposers 3`, with conflicts at 500 transfers a second | 1,412 ms | 6,127 ms |

Single transfers beside a paused fifth, with idle CPU, took at most 1,426, 1,266 and 1,039 ms in three runs.
In a smaller roster with slow relay roots they took at most 828, 1,408 and 2,051 ms. The last is [the borderline proposer](bugs/bug-relay-roots.md#a-borderline-proposer).

### The final code

One run each at `db7eb72`. Each cell has the slowest transfer through a healthy node, and the slowest in `replay` through any node. All 5,234 final answers matched the chain.

| Faults | 540 validators, disk, 60 transfers a second, 32 to 55% idle | 2,000 validators as above, 7 to 12% idle |
| --- | --- | --- |
| None | 641 and 731 ms | 391 and 3,332 ms |
| The oldest fifth paused | 704 and 702 ms | 1,795 and 5,396 ms |
| A fifth killed | 653 and 655 ms | **3,125** and 12,395 ms, at 0% idle |
| Three-way partition | 483 and 389 ms | 591 and 580 ms |
| Churn | 662 and 670 ms | **3,062** and 6,632 ms, at 0% idle. `churn` exited 1, and joins took about two minutes. The cause was not traced |

`promises.py` passed with one proposer. With three, beside other fault tests, it failed P3 alone: 2,840 of 401,720 cases were late. The same seed then passed on the idle machine.

### Delayed packets

A model that tested stalls measured these at `6892f9e`.

| Round trip | 70 ms | 150 ms | 300 ms |
| --- | --- | --- | --- |
| A cut-off site resumes | 1.0 to 1.2 s | 2.1 to 2.6 s | 4.4 to 4.9 s |
| A new node votes | 5.1 s | 6.5 s | 8.1 s |
| An archive node backfills about 90,000 transfers | 4.7 s | 8.6 s | 8.8 s |
| Median look-up of an old transfer | 0.17 s | 0.37 s | 0.75 s |
| Answered of 100 concurrent look-ups | 100 | 100 | 62; the others got 503 or 429 |

## After positions, references and backups

A model that wrote none of the product made these runs on three cores of a shared machine, with data on tmpfs. Each figure is from one run.

### P3 at a heal

The SDK resends an unconfirmed outcome, and the guess was that this would miss P3 just after a heal. It did not. `replay` sent 500 transfers a second to 15 validators
through six partitions of 2 to 12 s: halves and three sites twice each, one site, and a fifth. The cores were 62 to 80% idle. All four runs answered their 30,500 transfers and passed the audit.

| Code | Proposers | Slowest sent within 2 s after a heal | Backlog answered, after the three stalls of 5 s or more | Resends |
| --- | --- | --- | --- | --- |
| `0f7bfe6` | 1 | 437 ms | 1.14 to 1.26 s | 3,722 |
| Release 3 | 1 | 297 ms | 0.56 to 0.74 s | 2,217 |
| `0f7bfe6` | 3 | 1,078 ms | 1.24 to 2.10 s | 2,143 |
| Release 3 | 3 | 1,074 ms | 0.73 to 2.05 s | 1,682 |

With one proposer the backlog, which P3 does not cover, waits about 0.6 s longer. The resends are the likely cause, but that was not traced.

### Every promise

`promises.py` has 14 more checks, each of which detects its falsified record. An unconfirmed outcome no longer ends a transfer's latency, and must still match the chain.
The runs used `--nodes 20 --rate 400`, with seed 2 for one proposer and 4 for three. The first has the script before that change, and seed 1.

| Code | Proposers | Transfers by HTTP and by `replay` | Faults | Unconfirmed outcomes | Slowest under P3, by HTTP and by `replay` | Checks passed |
| --- | --- | --- | --- | --- | --- | --- |
| `0f7bfe6` | 1 | 107,528 and none | Not counted | Not counted | 1,091 ms | 28 of 28 |
| `722ce19` | 3 | 129,637 and 53,787 | 34 | 3,436 | 1,160 and 1,106 ms | 42 of 42 |
| `722ce19` | 1 | 122,522 and 50,702 | 33 | 2,884 | 963 and 862 ms | 42 of 42 |

The schedule has no `recover`, no discarded height and no power loss, and its archive outage is shorter than the retention.
Separate runs at `722ce19` used six validators and 1,400 transfers a second:

- **A lossy recovery.** Two nodes were killed, the other four wiped 4 s later, and `recover` ran. Of 480 reads with earlier positions, the 276 on the kept chain were served, and the other 204 got 409. The running `replay` exited 1 with `chain_replaced`.

## The figures in detail, at `f21ef4da`

### Fault tests

The scripts in `scripts/faults/` start real validator processes in three emulated sites (round trips 30, 50 and 70 ms), send a load
with 3% double-spends over 1,000,000 accounts, inject a fault, and check every answer, most with the audit. Each prints a JSON report, keeps
its records in a new directory, and exits 1 if a check fails. They need Linux and Python 3.10 or later.

```sh
go build ./cmd/snownet
scripts/faults/stop.py ./snownet records --action kill --roles proposer,backup
```

The figures are single runs on eleven cores of a 32-core AMD EPYC virtual machine, whose load average was 3 to 45. **The time limits need
spare CPU,** and a saturated machine misses them. [The journal](fault-runs.md) has every run, and
performance has the runs with faults on hundreds of machines.

### Stopping 20% at once

`stop.py` stops 20 of 100 validators, among them the proposer, its first backup and every collector; `--roles` chooses others. The limit for
every conflict-free transfer, including those in flight, is 2 s.

| Options | Signal | p99, ms | Slowest, ms |
| --- | --- | --- | --- |
| The default, 2,000 transfers/s | SIGSTOP | 693 | 923 |
| `--action kill --rate 5000` | SIGKILL | 1,079 | 1,376 |

The script also checks that no validator exceeds its query rate by more than 78 queries in any interval: 65 that it may save up, and 13 for the age of a status.

### Partitions

`partition.py` cuts 30 validators apart for 60 s, at 2,000 transfers/s. No side accepted a block with a transfer that was sent after the cut,
every transfer got its answer, and all five promises passed. Times run from the `fault heal` command.

| `--split` | During the cut | Every node accepts again (limit 3 s) | The backlog of 112,800 transfers is answered |
| --- | --- | --- | --- |
| `halves` | Both sides stall | 0.41 s | 4.6 s |
| `sites` | All three stall | 0.52 s | 4.6 s |

### Overload

`overload.py` schedules 120,000 transfers/s for 15 s on 12 validators, three times the chain's capacity. The height rose by 9 to 11 every second,
at 39,006 accepted transfers/s, and 13,925 submissions were refused with the transfer stream's equivalent of 429. The client held the excess, so
the slowest transfer took 30 s, and P3 was missed. All 1,800,000 got an answer, every answer matched the chain after SIGKILL of all validators, and no
validator used over 183 MiB.

### Reads after a restart

`restart.py` runs 20 validators at 2,000 transfers/s, and polls each killed node every 2 ms from its start. Each answered only 503 before its first read.

| Killed | Highest height seen before the start | Lowest first read | Slowest first read |
| --- | --- | --- | --- |
| One node, started at once | 50 | 52 | 0.25 s |
| One, for 5 s | 142 | 147 | 0.56 s |
| Four, for 10 s | 285 | 291 | 0.75 s |
| One, started behind a partition that heals after 5 s | 362 | 418 | 5.70 s |
| All 20 | 458 | 458 | 0.82 s |
| One, for 70 s, past its eviction timeout | 1,184 | 1,194 | 1.11 s |

### Consecutive nonces beside a full pool

`spread_run.py` fills the proposer's pool with the waiting transfers of nine accounts at their gap limit. A tenth such account then sends 200 consecutive nonces, which
alternate between two validators. On three cores they took 0.1 to 0.4 s, against a limit of 2 s. The script has no other load and no audit, and needs the Python package `cryptography`.

### Longer tests

At their full size, `checkpoints.py` passes on 12 cores. `soak.py` and `churn.py` passed in one run side by side on 32 cores, with `churn.py` on tmpfs. The slowest
transfer that P3 covers took 1,999 ms in `soak.py`, which leaves no margin, and 740 ms in `churn.py`. Both miss P3 on nine or fewer cores with a saturated disk.

| Script | Runs | Checks, besides the answers |
| --- | --- | --- |
| `soak.py` | 20 validators with `--proposers 3` at 5,000 transfers/s for 20 minutes, split three ways for five of them | Memory, disk, undecided blocks and pools stay within their caps |
| `checkpoints.py` | 7 validators at 20,000 transfers/s, all killed whenever one begins a checkpoint | The disks stay within 1 GiB |
| `churn.py` | 100 validators at 1,000 transfers/s for 30 minutes, with a join, drain, restart or crash each second | Every action completes |
