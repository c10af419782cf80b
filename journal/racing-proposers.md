# Racing proposers

**Problem.** `--proposers 3` must keep a p99 of 1.5 s. On 120 one-core machines with 240 validators it gave 1,013 / 1,681 ms (p50 / p99) and failed P3. Each racer
repeated every transfer that its own branch lacked, so the relay carried each about five times, and the busiest node sent 14 MB/s.

## Options

150 simulated validators at 5,000/s on links of 17 MB/s, five seeds. A collapse leaves over 1% of the transfers unanswered 1.5 s after the load.

| Option | p99, ms | Collapses | KB/s sent by a node |
| --- | --- | --- | --- |
| Start: all three repeat everything, every 100 ms | 1,158 to 1,364 | 2 | 2,460 to 3,710 |
| Intervals of 150 to 300 ms | 1,269 to 2,210 | 0 or 1 | 2,010 to 2,940 |
| Only a better-ranked racer takes over a rival's transfers | 1,088, 1,395 | 3 | 2,170 to 4,250 |
| Only the best-ranked, the leader, does | 1,032 | 4 | 2,300 to 4,300 |
| A better-ranked block that arrives early in a contest takes the preference | 1,606 to 1,834 | 3 or 4 | 2,980 to 3,860 |
| The leader alone takes over, never builds a rival, and challengers wait after their own block | 819 to 1,587 | 0 | 1,970 to 2,670 |
| The same, and a challenger proposes each transfer once | 811 to 1,513 | 1 | 1,280 to 3,550 |
| **The same at 150 ms, waiting after any challenger's block** | 890 to 1,293 | 0 | 1,310 to 1,480 |

We expected the asymmetry alone to be enough, and it made things worse. The leader's blocks are the largest, so they arrive last and lose ballot 0. They then grow, and lose
again. Leaving the leader the height after each challenger's win ends that loop.

A challenger that proposes half an interval after its parent arrived gave a worst p99 of 1,458 ms over 8 seeds at 300 validators. A whole interval gave 1,192 ms, and was chosen. In three of
those seeds most heights still went to a second ballot, and in five almost none did; it depends on the sites of the leader and the challengers.

Not built: holding the ballot-0 vote until the leader's block has had time to arrive. It would be the fastest, but no vote would ever split, and splitting them is the purpose of the flag.

## On real machines

| Validators, machines | Version | p50 / p99, ms |
| --- | --- | --- |
| 240, 120 of one core | The leader alone takes over | 895 / 1,439 |
| | Each transfer once, 150 ms | 751 / 1,074 |
| | Waiting after any challenger's block, half an interval | 906 / 1,423 |
| 2,000, 250 of four cores | Chosen | 709 / 1,178 |
| 2,000, 995 of one core | Chosen | 6,038 / 27,951: overloaded ([small-machines.md](small-machines.md)). At 1,000/s, 1,081 / 1,789 |

The longer interval also slowed each roster change from 3.2 to 4.8 s, which one of 100,000 simulator seeds caught. It no longer applies while a change is waiting.

## Every racer gets every transfer

The leader and its challengers rarely put the two sides of a conflict into rival blocks, which is what the mode is for. Now every collector sends to all racers, each
takes the side that reached it first, and all aim at the same instant. A loser leaves nothing to propose again. With 1,332 validators on 332 one-core machines, one run each:

| Step | p50 / p99, ms | Kept |
| --- | --- | --- |
| Start, with Snowball's nine peers drawn from each site in proportion, since each site favours its own racer | 656 / 1,015 | Yes |
| The relay gets 25 ms before a fetch | 694 / 1,000 | Yes: a tenth of the fetches |
| A split waits longer before it opens the next ballot; 28% of the heights had needed one | 641 / 890 | Yes |
| The same with CUBIC in place of BBR on the relay's connections | 652 / 933 | No. At 20,000/s it also gave 1,448 against 1,019 |

The goal of 800 was missed. A height needs Snowball, a ballot of votes and one of locks in a row, and the next waits for Snowball, so heights are at least 210 ms apart.
The relay also carried three nearly equal blocks.

## Counting votes in a tree

The model showed that the protocol was slow, and not the machines. With 600 validators at a hundredth of the CPU cost it gave 550 / 720 ms: 136 ms until a block, 256 ms from
there to the lock, and 120 ms to the decision. Three round trips explain 210 of those 376 ms. The rest had three causes:

- A height cost 27 to 31 queries, and 210 ms earn 27. The budget was always empty, so each round first waited for it.
- 96 scouts tested the votes by sampling, which passes only on a ballot that is about 85% unanimous.
- The lock then spread from the scouts through held answers, in several hops between sites.

| Option | For | Against | Kept |
| --- | --- | --- | --- |
| One validator marks Snowball's winner as owned | No ballot of votes | That validator would choose, and not Snowball | No |
| Accept on votes alone, above a larger quorum | One step | About 250 samples, and a new recovery rule | No |
| One draw for Snowball and for the evidence on votes | A third fewer queries | Who votes for a child would depend on the draw, which voids the bound | No |
| Scouts push the lock to their neighbours | A small change | Still needs a unanimous ballot | No |
| Count the votes in a two-level tree | Exact, two datagrams a validator, and any majority will do | It is not sampling, so it may serve the votes only. Acceptance stays with the validator's own rounds | Yes |
| Send Snowball's queries before the blocks come | 35 ms | Wasted rounds when a height is late | Not built |
| Relay no block that a better-ranked sibling has preceded | A third fewer blocks | Snowball would have to rank blocks that it lacks | No |
| Relay a rival as a delta from its sibling | No other part notices | A lost base loses the delta, which is then fetched | Yes |

The rule is unchanged, since the tree only carries sets of durable votes. It also replaced the pooled test of votes, so the code has one test fewer.
The first version alone took 510 validators at 2,000/s from 559 / 734 to 396 / 655 ms, and its tail was all waits for the budget.

### Each change by itself

Each row disables one change, on seeds 1, 2 and 3 of `sim load --nodes 510 --per-machine 4 --proposers 3 --cost-scale 0.6 --duration 3s --warm-up 1500ms`, at 5,000/s. At this scale the
model is a little slower than the dense network was. The second pair of columns is at 2,000/s and a scale of 0.7, with a fifth paused.

| Build | p50 | p99 | Paused: p50 | Paused: p99 | Notes |
| --- | --- | --- | --- | --- | --- |
| Before | 648, 635, 600 | 1,329, 836, 806 | 671, 736, 674 | 1,115, 1,083, 922 | 55% on own rounds; 1,790 KB/s sent |
| `f421c6d`, with all of the next six | 418, 416, 401 | 564, 559, 542 | 420, 422, 420 | 738, 777, 778 | 99.7%; 825 KB/s; 88% of the heights begin near even |
| Without deltas | 462, 450, 427 | 731, 615, 573 | | | 1,700 KB/s. With 600 validators at a scale of 0.7, 691 / 1,029 against 461 / 628 |
| Snowball asks nine peers, not six | 434, 428, 423 | 590, 585, 573 | | | 88% on own rounds |
| Snowball waits for every answer, and for no block | 421, 423, 400 | 569, 578, 545 | 436, 437, 426 | 785, 857, 887 | |
| No budget is reserved for Snowball | 423, 422, 400 | 571, 577, 542 | 441, 448, 441 | 744, 777, 771 | |
| Locks are not counted in the tree | 419, 411, 396 | 570, 558, 533 | 474, 477, 464 | 752, 803, 784 | |
| Racers forget the losers' arrival times | 419, 419, 403 | 566, 571, 537 | | | See below |
| **Final**, with the next section | 413, 416, 392 | 559, 558, 527 | 412, 437, 419 | 730, 739, 701 | The slowest paused transfer took 1,223 ms |
| Final, with heights 180 ms apart | 406, 401, 397 | 548, 538, 522 | | | 86% on own rounds, and 2 points more CPU |
| Final, 250 ms | 423, 432, 413 | 579, 582, 564 | | | 4 points less CPU |

Racers aim at the mean arrival of the last height's blocks. Once a height was decided within the interval, the chain dropped its losers first, and the racer of the middle site
ran 30 ms ahead and won nearly every height. That was faster on idle machines, but hardly any height began near even, and a racer that omitted transfers kept winning.

### Split ballots

The first vote used to wait for a Snowball round with a clear result. With cut links, some of five validators saw a narrow majority in every round and never voted.
The roots see a whole split, so they now announce its leading child, and validators vote for that in the next ballot. With every first ballot forced to split three ways, the
p99 of 60 validators is 469 ms, against 828 when Snowball has to open the ballot. Only the first ballot is treated so, since a timeout that is too short would end every ballot.

That made the wait pointless. These are the mean p99 and the slowest transfer over 60 seeds, by the most rounds that the first vote waits for:

| Network | Three rounds | Two | One (kept) |
| --- | --- | --- | --- |
| 19 validators on three machines | 482, 627 | 478, 596 | 444, 523 |
| 90 on slow machines | 509, 783 | 515, 787 | 502, 614 |
| 40, a fifth paused | 739, 1,642 | 726, 1,319 | 703, 1,240 |

Announcing a split as soon as every live validator has voted, without the timeout, changed none of these, and was dropped.

### Bugs on the way

| Bug | Effect |
| --- | --- |
| A round ended on a majority that included a validator that was not yet a member | Two members never heard each other's preference: a stall in 5 of 600 seeds |
| Faster heights left gossip less time, and suspicions rest on a number of queries | A paused fifth that included the proposer was suspected after up to 1 s. Validators now gossip while a block is late and queries go unanswered: 650 ms at most in 40 seeds |
| A waiting client made every lower height overdue at once | A fifth of the acceptances were counted, although the client gained nothing |

## A paused fifth on busy machines

With 1,332 validators on 333 one-core machines, the slowest transfer took 2,544 ms, and was sent as the paused validators resumed. The model did not show this, since it charges
nothing for handshakes. 315 validators on 63 such machines did. These were the causes:

| Cause | Change |
| --- | --- |
| A resumed validator asked whichever peer had last named a block, with a TLS handshake for each, and asked again for blocks that were only queued | It keeps one source in its site. Each delivery restarts the timeouts behind it, and the rivals of an accepted block are dropped |
| It also state-synced the same blocks, about 2 MB, because the pause counted as a stall and the start's timeout had long passed | Both timeouts count from the end of the pause |
| It verified five seconds of blocks at once, on a core that four other validators needed | Five blocks in each interval, for 2 s |
| It relayed the blocks that had waited in its sockets | It only holds them |
| A backup that alone had demoted a racer took itself for one, we think. No collector sent to it, and its blocks of 15 transfers won three heights in a row | A racer that holds under a sixteenth of the last block's count waits half an interval |
| A silent peer was avoided for 100 ms, which ended before the next height | 800 ms in a race |
| The two maps of verified transfers took 7% of one machine's busy time | A ring with a direct-mapped index |

Each run lasts 13 s at 5,000/s, with a fifth and a racer paused from about 2 s to 7.5 s. Each row includes the changes above it. The hypervisor took up to a fifth of a machine's
busy time, and that varied from minute to minute, so only the first and last rows have enough runs to compare.

| Build | Steady p50 / p99 | p99 | Slowest | Worst p99 of seconds 7 and 8 |
| --- | --- | --- | --- | --- |
| Before | 506 / 927, 479 / 704 | 1,276, 1,200, 1,647, 1,677, 1,410, 2,212 | 1,815, 1,527, **2,288**, **2,740**, 1,773, **4,015** | 1,482, 1,366, 2,011, 1,603, 1,583, 3,096 |
| One source, no sync, no stale relay, the ring | 509 / 1,110 | 2,079, 1,252 | **3,118**, 1,524 | 1,684, 1,378 |
| Pacing, and no fetch of losers | 605 / 1,033 | 1,582, 1,111, 1,029 | **2,558**, 1,562, 1,571 | 1,703, 1,223, 1,077 |
| Small blocks wait | 407 / 568 | 1,571, 1,170, 1,703, 1,371 | **3,087**, 1,897, **2,466**, **2,219** | 1,210, 1,288, 1,146, 1,399 |
| **The longer penalty** | 467 / 802 | 1,078, 984, 1,044, 1,914, 1,781, 1,245 | 1,587, 1,329, 1,484, **2,724**, **2,340**, 1,562 | 1,030, 1,042, 987, 1,956, 1,869, 1,441 |

A further run before the changes, with a profiler on three machines, gave 1,824 and 2,450 ms, after a steady p99 of 2,263. In the model (200 validators, a scale of 0.8, six seeds) the
longer penalty lowered the slowest transfer in five seeds and the p99 in four. With one proposer, the final build gave 286 / 713 / 902 ms with the pause.

The peak at the resume is lower, but **P3 still failed in two runs of six**. In both the delay began while the fifth was still paused, in heights of 500 to 1,000 ms, and each
validator voted in seven to nine later ballots, against at most five in the other runs. With a fifth silent, a quorum needs 69% of the live votes, and only the first split is
resolved by the roots. That is the likely cause, and it was not confirmed. Skipping the signatures of blocks that a peer has accepted was not built.

## Suspending the race

With a fifth silent, every split needs most of the remaining votes, and each further ballot costs a sync on machines that are already busy. So a roster of 100 or more stops racing
while an eighth is suspected or silent, or while decisions exceed their target. The racer with the best position proposes, and each other one waits an interval more.

With 1,332 validators and a fifth paused, the slowest transfer took 2,544 ms before the catch-up changes above, 1,560 and 1,743 ms with them, and 1,405, 1,407 and 1,594 ms with the
suspension as well. The suspension was not run on the network of 315 validators, where two runs of six had failed. Its price is that conflicts do not meet in rival blocks during such a fault.

## The rules in detail, at `f21ef4da`

### Counting in a tree

Votes are counted, not sampled, so a ballot that splits 60 to 40 is as fast as a unanimous one. Each site is divided into groups of about
1.2·√N validators. A validator sends its durable vote to its group's **aggregator**, which sends the merged set to a **root** in each site.
A root that has a quorum returns that set, and each aggregator passes it to its group. That is about two datagrams for each validator, and one
crossing between sites. The roles change with every count.

If a quorum has voted in a height's first ballot and, a round trip later, no child has one, the roots return the leading child instead: the best-ranked one with two thirds of the greatest
count. Validators that know no lock vote for it in the next ballot. A validator that has no result after a round trip reports to a second aggregator. The sets also travel in answers, so a broken tree costs only
time. The locks of every block that is not owned are counted in the same way, as the backstop of the pooled test.
So are all locks in a roster of 6 to 499, where most validators have a waiting client. Up to five validators ask each other at every height.

A height of a race thus takes a Snowball round, a count of the votes, and the test of the locks: about 200 ms between the proposals and the
first acceptance, at round trips of 30 to 70 ms. The next height's blocks are proposed after 210 ms.
