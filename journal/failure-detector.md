# One failure detector

**Problem.** A proposer was demoted by six triggers: a late block, failed probes, an omitted transfer, an invalid block, a holder whose probes of all backups failed, and a takeover without a notice.
Two further rules tripled their timeouts for 2 s after a half-full block, and allowed one demotion in 6 s. On 150 one-core machines, most collapses under load came with the demotion of a healthy proposer and about 100,000 resends.
And since every block at 30,000 transfers/s is half full, a dead proposer got the tripled timeouts just when its backlog grew fastest.

**The bound.** A stall of the proposer's machine cannot be told from its death until it ends. A takeover costs a notice, a round trip and a ballot, about 300 ms between these sites.
Waiting about as long as that costs at most twice the best choice in hindsight.

## Options

| Option | Result |
| --- | --- |
| One timeout that follows the probes' own times | Rejected [earlier](sick-proposers.md): a sick proposer stretches it |
| One deadline that grows with the load | On paper, a dead proposer at the peak gets over a second |
| **One accumulated lateness, with a short deadline for acknowledgements and a load-dependent one for blocks** | Chosen |

The load is measured as the backup's own time to verify and execute a block, which no proposer can stretch. Four times that gave 0.39 demotions in a burst of 14,000 transfers/s, and twice the excess decision time gave 0.78 (18 seeds each).

All figures below are from the simulator unless stated. "Busy" is 45 validators, three a core, at 4,000 transfers/s and 60% CPU, with `--fault preemptions`. Each cell is the median and the worst, over the seeds, of the slowest transfer in ms.

| The detector alone | Seeds | Six triggers | One detector |
| --- | --- | --- | --- |
| Paused proposer, 15 idle validators | 30 | 519 / 644 | 610 / 698 |
| Its link has 200 ms of delay | 30 | 685 / 816 | 645 / 697 |
| Its link has 90 ms and 15% loss | 30 | 789 / 1,134 | 726 / 821 |
| It hears nobody | 30 | 740 / 883 | 640 / 695 |
| Busy, a fifth slow | 9 | 1,293 / 2,896 | 1,095 / 1,666 |
| Busy, the proposer's machine stops | 9 | 1,187 / 1,645 | 1,183 / 1,892 |
| Busy, after a heal | 9 | 1,395 / 4,461 | 2,016 / 4,086 |
| Busy, a burst: demotions in a run | 9 | 0.67 | 0.22 |
| Busy, steady: demotions in a run | 9 | 0.22 | 0.11 |

So a dead proposer costs 90 ms more on idle cores, and the detector alone does not end the false demotions. Nine seeds cannot separate the rows for busy machines. The rest came from [handing over](role-placement.md), and from the next section.

## The seventh trigger

On real processes, 24 validators on two cores at 45,000 transfers/s, a build that printed each notice showed that none came from the detector. The proposer's heartbeat was late, so its peers suspected it.
Each of them then sent its transfers elsewhere, and the next in rank demoted it at once. A suspected proposer now keeps its role until its next block is late too.

| | Demotions | Goodput |
| --- | --- | --- |
| Before, one run | 2 | 18,900/s |
| After, two runs | 0 and 0 | 21,900/s and 24,900/s |

## The successor's first blocks

On 150 machines at 30,000 transfers/s, a paused proposer was replaced in 700 ms. Its successor's second block had 8,604 transfers, and reached the median validator after 516 ms, against the usual 60.
A second demotion followed, and the slowest transfer took 3.5 s. With verdicts a block is verified in 10 ms, so that time no longer measured the load. The deadlines now also follow the tip's bytes, threefold after a takeover and during a backlog.
That cause is inferred from the blocks' times, and the simulator does not show it.

## Wrong guesses

- I first measured the load as the time from a block's arrival until it became the tip. In a race that includes Snowball, so backups stepped in 200 ms late, and a transfer took 2.04 s.
- A later acknowledgement first settled the earlier probes. A proposer that lost two probes in three then passed. Each failed probe now counts for its interval.
- A backup that steps in needs no fence in a race, so it waits a quarter as long there.

## Timing

`step.Timing` holds the main path's durations, and `sim --timing NAME=DURATION` sweeps them. It is no option of a node: validators that disagree on a backup's delay propose rival blocks.

## The deadlines

| The proposer owes | Within |
| --- | --- |
| The acknowledgement of a probe | 1.25 times the slowest recent acknowledgement, plus 20 ms |
| Its latest block as of that acknowledgement | Two usual round trips, plus the load's delay: four times what this node has lately needed to verify and execute a block, or 0.4 µs for each of its bytes, and thrice that during a backlog or after a takeover. In a saturated network, at least the time of a decision |
| The next block | The same, from when that is due |

Lateness decays at a quarter of the rate at which it grows. Sites that together hold at most a fifth of the validators raise the measured round trip to 200 ms at most. [Silence](takeover-at-the-peak.md) has a shorter rule.
