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

## The rules in detail, at `f21ef4da`

### Replacing a proposer

A block names the proposer of its child, so a planned change costs no slow height. A proposer names a backup that has just offered itself: at the end of a term
of 128 heights, when it is stopping, and when its own blocks have been 100 ms late in all. Above the signature budget it stays for another term, unless that backup has far less load.

| Role | Goes to |
| --- | --- |
| Backups | Four validators on different machines, the first ones in different sites, in an order that all derive. From 64 validators on, each header marks loaded ones to pass over |
| Successor | The backup with the commonest build, if validators rely on verdicts; then the least load; then the shortest round trip. Otherwise a canary keeps its turns |
| Collectors | Machines without another role that are not busier than most. A saturated one is replaced |

#### The failure detector

The first two backups probe the proposer every 100 ms. Its **lateness** grows while it owes an acknowledgement or a block, and otherwise decays. The deadlines follow
the measured round trips, and those for blocks also the load. It is **demoted** at 200 ms of lateness, after a round trip and 220 ms of silence, for an invalid
block, or for leaving out a transfer that it had promised. A backup blames it only while its own queries are answered.

1. A backup sends every validator a notice, on which they **fence** the proposer: for one second they take no block from it directly. An invalid block needs no notice.
2. Collectors send their batches, with their verdicts, to the first backup. Above the signature budget, nobody takes the gap between blocks for a loss.
3. After one round trip that backup extends the last block with the oldest 4,096 transfers. Each further backup waits 150 ms more.

So a failure costs about 500 ms. A proposer that gets the notice in time hands over instead. A backup that is slow itself hands over at once.

A demoted validator ranks last for a minute, or for 10 s if it was only silent. `status` names it with its release and the reason once over a fifth of the serving nodes report that.
A notice that rests on a transfer carries it. If that signature is invalid, receivers demote nobody for lateness for 2 s.

A validator that holds a transfer and gets no acknowledgement from the proposer or any backup steps in, whatever its rank. In a race, a backup that has to step in
demotes a racer, if that has missed an acknowledgement or the backup steps in twice in a row.

An entry validator tells its clients that it is `busy` while it has less spare CPU than most, gets blocks late, or has a degraded link. It reports `lagging` once three routes
in a row have not acknowledged its transfers, half of its queries go unanswered, or its link takes over 300 ms.
