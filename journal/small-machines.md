# One-core machines

**Problem.** On four-core machines, eight validators share their spare CPU, which hides that a few of them do most of the work. On one-core machines with two validators each,
the network stack takes roughly half of the core. A rehearsal there failed in four ways.

All figures but the last section's are from 240 validators on 120 one-core machines, one run each, as p50 / p99 in milliseconds.

## What failed, and each change

| Symptom | Cause | Change | Effect |
| --- | --- | --- | --- |
| Steady load: 442 / 650, with the slowest transfers at the start of each term | The new proposer waited 7/8 of an interval after a block that had already taken half of one to arrive, and then opened its streams | It waits half an interval, and it and the roots open their streams in advance | 435 / 568, together with the next row |
| The busiest node sent 8.6 MB/s | Each root was also the other's first delegate, and fanout 9 queues nine copies on one core | Roots get no range; fanout 5 | 3.6 MB/s |
| 15,000/s collapsed to 7,000/s | 24 collectors sent the proposer 1,600 datagrams a second, and twice that once a batch exceeded one datagram. Its delay then caused resends. | Full datagrams or 25 ms; one route and twice the timeout while blocks are half full | 603 / 831 at 15,000/s; 430 / 545 at 5,000/s |
| Churn: 525 / 1,318, with rival blocks | The rank order depended on the number of slots, so each join changed the proposer, at a different time on each node | The order runs over a power of two | 468 / 659, no rival block |

After a 10 s three-way partition, the slowest new transfer that P3 covers:

| Version | Slowest, ms |
| --- | --- |
| Start. The backlog filled every block, and six full blocks were in flight, 450 ms each | 15,079 |
| The backlog's share of a block grows while decisions take under 500 ms and halves otherwise; it is resent every 2.5 s, not 1.2 s | 10,770 |
| The collectors' changes above; the backlog is resent at 5,000/s, not 20,000/s | 2,899 |
| Clients leave transfers with their nodes for a second after the first one serves again. That node had received them all, and took them for new ones | 1,040 |

We first blamed TCP's back-off for the gaps between blocks. They were queues at the proposer.

Rounding the backlog's rate at random made a node's wait for its turn exponential, and one transfer of a later run waited 32 s. The turns are now periodic.

## What still bounds 2,000 validators on 995 one-core machines

There the machines were 75% busy at 1,000 transfers/s with three proposers, seen from outside, against 53% for 120 machines at 5,000/s with one. Two hosts were saturated or unreachable at times, and one of them held a relay root.
[scale-runs.md](scale-runs.md) has the results, which miss the goals.

| Stage, mean | 240 validators, before these changes | 2,000 validators |
| --- | --- | --- |
| Submission to block | 190 ms | 240 ms at a root, 270 to 470 ms below it |
| Verified to locked | 97 ms | 130 to 200 ms |
| Locked to decided | 157 ms | 205 to 250 ms |

A block takes six hops, each through a busy core, so it arrives unevenly and a quarter of the nodes fetch it. A fifth of the nodes send five copies of every byte and the rest send none. Those
senders reached about 6 MB/s, and with full blocks the network carried 5,000 to 6,500 transfers/s. So the reference load is near its capacity, and a backlog hardly drains.

Longer holds (160 and 200 ms), a wider margin for late blocks (120 and 150 ms) and 6 to 12% of slack in the interval changed the p99 by −1 to +8% in a simulation with 10 ms of jitter, and were dropped.

Not built, and the next thing to try: rotating the tree from block to block, or striping each block over five trees. Every node would then send one copy instead of five or none.
Striping would also relay a block while it is still arriving.
