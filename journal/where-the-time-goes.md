# Where the time goes

**Question.** Every validator now verifies every signature, and that mode has never run on the [full network](full-network-runs.md). At 5,000/s, at 30,000/s and at the first rate that fails, are its machines
busy, waiting, or held up by a few? One machine cannot run 2,000 validators, and has neither stolen time nor tunnels. The answer sets the order of the work on speed.

## Before the changes

2,000 validators on 496 Zen 4 machines with IFMA, `ba58f446` with its default `--verify all`, 1,000,000 accounts, Zipf senders and 3% double-spends. Each column is one run of 12 s.
These machines were poor: the hypervisor took over 30% from a tenth of them. Times are in ms.

| | 5,000/s | 15,000/s, the first rate that fails | 30,000/s |
| --- | --- | --- | --- |
| A client waits: p50/p99/slowest | 261/524/1,076 | 582/**1,309**/1,810 | 2,216/**6,996**/**8,529**, and 22,500/s are answered |
| The limit, and the median as a multiple of it | 75, 3.5 times | 75, 7.8 times | 75, 30 times |
| From the submission to a block, mean | 114 | 265 | 1,690 |
| After its build, the median block has reached half, 90% and all of the validators | 38/61/3,261 | 52/100/4,097 | 244/598/5,972 |
| They have verified it | 46/76/6,416 | 96/191/10,075 | 554/1,554/10,927 |
| They have locked it (a straggler accepts without a lock) | 51/84/3,280 | 104/207/6,001 | 573/1,533/8,638 |
| They have accepted it (most have no waiting client) | 733/935/6,643 | 1,014/1,322/10,485 | 1,524/2,163/11,653 |
| The least busy 90% of the machines: computing (the validators' user time) | 17% | 30% | 42% |
| Sending and writing (their system time, and the tunnel) | 12% | 12% | 18% |
| Waiting for the disk | 0.3% | 0.4% | 0.2% |
| Stolen by the hypervisor | 5% | 5% | 10% |
| Other work (interrupts, the kernel's threads, the agent and the sampler) | 11% | 11% | 14% |
| Idle, waiting for a block or for answers | 55% | 41% | 16% |
| The busiest tenth: busy, and the stolen part | 86%, 41% | 93%, 30% | 100%, 21% |
| Demotions | 0 | 1 | 1 |
| Audit | Pass | Pass | P3 fails, and P2 is `unchecked` |
| Release 4 (`budgeted`) on the same machines | 250/488/655 | | 450/999/1,582, and at 40,000/s 593/**1,938**/**2,456** |

**Method.** The latency's limit is the way to the proposer, on to the farthest site, and back to the entry validator. `explain --heights` gives the blocks' stages, and `stage_duration_seconds` the wait for a block.
Each machine's `/proc` was read once a second. The rate's limit is the time of one signature check on each machine (2.1 µs) and four executions (0.5 µs each) in the 65% of a core that the fixed work leaves, or about 160,000/s.

**Why the last ones were last.** They were slower machines, and had no more work than others. Six or seven machines were saturated even at 5,000/s, with the same user time as the rest, and stayed 3 to 10 s behind.
I first blamed a few idle relays too, to which `explain` charged 15 ms. That was a proposer's clock, which was 55 ms behind: the same delay showed on the first hop of its empty blocks.

**What follows.**

- At 30,000/s the machines are busy, and signatures are 52% of a validator's profile. So one check on each machine comes first.
- Without signatures, release 4's profile at 40,000/s has execution at 20%, system calls at 14%, the history's append at 9%, the log at 9% and SHA-256 at 8%. Those are next.
- Release 4 fails at 40,000/s with the median machine 42% idle. There the slow machines decide. The way to a late lock spends 199 of 297 ms in `receive`, of which about 55 ms are that clock's error.
- At 5,000/s the machines mostly wait. Of 261 ms, 114 pass before the block, and about 60 after the 90th percentile of the locks.
- The audit left P2 `unchecked` in four of six runs, because a node that was catching up had passed the last block that the audit had read.

This agrees with the planned order. The round used 116 core-hours.

## After the changes

**Question.** The small network now carries 50,000/s with safe signatures. With three times the peers and slow machines, does the full one hold 30,000/s for 3 minutes, what is its capacity, and what does it answer at three times that?

New machines, Zen 5 with IFMA, ran `fd277fc4` with its default `--verify shared`. They were better than the first set, so **only release 4's row compares the code.** Each column is one run of 12 s, but for 180 s at 30,000/s.

| | 5,000/s | 30,000/s | 40,000/s | 50,000/s, the first rate that fails |
| --- | --- | --- | --- | --- |
| A client waits: p50/p99/slowest | 163/287/652 | 315/884/1,691 | 435/875/1,504 | 1,535/**6,242**/**9,539**, and 37,500/s are answered |
| The median as a multiple of the limit | 2.2 | 4.2 | 5.8 | 20 |
| From the submission to a block, mean | 86 | 174 | 212 | 1,278 |
| The median block has reached half, 90% and all of the validators | 25/48/223 | 50/87/4,434 | 70/142/3,355 | 239/492/4,342 |
| They have verified it | 29/52/266 | 71/120/18,942 | 104/216/5,421 | 382/710/12,549 |
| They have locked it | 33/56/368 | 77/126/4,493 | 111/228/4,077 | 398/778/5,643 |
| They have accepted it | 492/603/894 | 808/1,014/19,015 | 992/1,280/5,968 | 1,262/1,579/12,580 |
| The least busy 90% of the machines: computing | 12% | 24% | 29% | 33% |
| Sending and writing | 13% | 15% | 16% | 19% |
| Waiting for the disk | 0.8% | 0.6% | 0.4% | 0.3% |
| Stolen | 2% | 3% | 3% | 8% |
| Other work | 12% | 14% | 15% | 16% |
| Idle | 60% | 44% | 36% | 24% |
| The busiest tenth: busy, and the stolen part | 65%, 17% | 83%, 13% | 92%, 17% | 96%, 16% |
| Demotions; sampled acceptances | 0; 99% | 1; 98% | 0; 94% | 2; 51% |
| Audit | Pass | Pass | Pass | Not audited |
| Release 4 (`budgeted`) on the same machines, 10 to 15 s, not audited | 188/386/581 | 428/**3,168**/**5,425**, all of it in the first 5 s | | 1,460/**6,271**/**8,317**, and 34,600/s |

So the capacity is about 40,000/s, a quarter of the limit, and **the goal of 50,000/s is missed.** The last validators are again those of the busiest machines, which have a third more user time for the same blocks, and the most stolen time.

**Three times the capacity fails.** 120,000/s for 60 s, on a history that was being pruned, were answered at **23,700/s, with 15 demotions,** 63 million refusals and at most 339 MiB. The backlog took 300 s.
The audit passed P1 and P2, and a run at 5,000/s half a minute later took 171/358/472. That build lacked [the bound on look-ups](bugs/bug-lookup-burst-collapses.md), and the validators opened 637,000 streams. I took no trace or profile of it, and the small network [falls in the same way](small-network-runs.md#eleventh-round) with that bound.

The round used 206 core-hours.

## What stands in the way

- **The hypervisor and the tunnel.** At 5,000/s a machine is 39% busy, and the validators' user time is 12%. The stolen share grows with the load, and the hops into such machines are [three times as slow](small-network-runs.md#seventh-to-tenth-round).
  At 50,000/s the way to a late lock spends 310 of 617 ms in `receive`, while the least busy 90% still idle for a quarter of the time.
- **Four copies of the work.** With signatures shared, a validator's profile is flat: signatures 22%, execution and commit 17%, the history 12% and the log 9%. Each machine executes, hashes and writes every block four times, which the fault model demands of execution.
- **Late nonces.** In an overload, execution costs three times as much for each transfer, and [prefetching did not help](ledger-execution.md#late-nonces-in-an-overload).
- **The wait for a block** is half of the latency at every rate. Above 30,000/s a block comes every 120 to 150 ms, because each one has a fixed cost on 2,000 validators.
- **The proposer's machine,** under [overload](overload-control.md#what-stands-in-the-way) and in [a takeover](faults-at-the-peak.md#what-stands-in-the-way).
