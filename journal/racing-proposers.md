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

The goal of 800 is missed. A height needs Snowball, a ballot of votes and one of locks in a row, and the next waits for Snowball, so heights are at least 210 ms apart.
The relay also carries three nearly equal blocks. Sending the second and third as differences from the first was not built.
