# Sick proposers

**Problem.** Release 1 replaces a proposer only when it is silent. One that omits transfers, sends tiny or empty blocks, or is cut off from some peers keeps
its whole term, and breaks P3 for everybody. The owned ballot makes that worse, since validators lock its blocks at once and no rival can displace them.

## Options

| Option | For | Against |
| --- | --- | --- |
| Several proposers at every height | No single point | Three times the bytes, and twice the latency ([racing-proposers](racing-proposers.md)) |
| Short terms with a named successor and demotion | A sick proposer's turn ends by itself, and no height needs votes | Every change moves the collectors' routes. Built, and off |
| Complaints: promises, probes and a fence | Nothing moves while the proposer is healthy | Overload must not look like sickness. The default |

Both built designs share the detection. The proposer acknowledges each batch with the height that will hold it. A collector that sees that height pass, with
room and without the transfer, shows the transfer to the backups, which verify it and send every validator a notice. The backups' offers double as probes.
Under short terms (`sim --short-terms`) a notice only passes the proposer over in later terms. Under complaints it also ends the present one.

All figures are from the simulator unless stated. Latencies are p50 / p99 / max in ms.

| | Complaints | Terms of 4 blocks |
| --- | --- | --- |
| `--family sickness`, 5 to 20 validators, the 6,630 seeds of the first 10,000 that have one proposer | 0 break P3; worst 1,756 | 2 break P3; worst 4,037 |
| The first 982 of those, earlier: median of a seed's slowest transfer; failures | 665; 0 | 661; 1 (terms of 8: 650; 2) |
| `sim load --nodes 120`, healthy, seeds 1 to 3 | 423 / 738, 357 / 675, 312 / 726 | 471 / 1,031, 495 / 1,161, 461 / 1,192 |
| The same with `--fault sick-nodes` | 496 / 1,170 / 1,492 | 464 / 1,220 / 2,289 |

I had expected short terms to lose on sickness, and they nearly tie there. They lose on a healthy network, by 40 to 70% of p99: at each change every
collector sends its pool again, and the new proposer verifies it before its first block. Short terms were not tuned beyond their length.

## From 161 failing seeds to none

The first version of complaints broke P3 in 161 of 10,292 seeds. Counting the seeds whose slowest transfer exceeds 1.5 s gave a far better signal than
counting failures. So did forcing one kind of sickness on 15 to 20 validators, where 500 seeds hold as many worst cases as about 60,000 ordinary ones.

| Cause | Change | Effect |
| --- | --- | --- |
| Validators dropped a demoted proposer's blocks wherever they came from. Those that had locked one could not vote for the rival, so the height stalled until the rest gave in, and the backup then raced the proposer's whole pipeline | **The fence**: drop only what the proposer itself sends. The backup sends its notice first, waits a round trip, and extends whatever got out | With the next row, seeds over 1.5 s: 63 to 46 of 2,010, and failures 16 to 14 |
| The timeouts grew with the block interval and the acknowledgement delay, which a sick proposer stretches itself. An acknowledgement after 560 ms counted as timely | Probes are timed by the 67th percentile of other peers' round trips, and succeed only once the proposer's latest block has arrived too | This replaced a separate rule on the age of a backup's transfers |
| A saturated core answers one probe in three quickly, which reset a count of failures in a row. Sick backups took over, and detours through them lost transfers | A cumulative-sum test. A backup whose own queries fail waits longer. Late transfers go to two backups | 46 to 11, and 0 failures |
| Both watching backups were sick too | Omissions go to all four backups, and the later two probe once they have doubts | One seed in 10,080 had waited 4.8 s |
| A client met two sick entry nodes in a row, with timeouts of 1 s and 2 s | A node reports `lagging` after three failed routes, or at 50% loss. The first resend gets half a timeout | The loss rule alone, racing seeds over 1.5 s: 35 to 23 of 1,735 |
| Nothing demoted a racer, and one that omitted transfers or heard nobody kept winning by being first | Racers make promises too. One whose transfers keep losing starts a third of an interval early | The early start alone: 23 to 15 |
| Both roots of a site acknowledged blocks and could not send them on | A relay whose last three hops failed refuses its assignment. A racing backup that steps in demotes a racer | With only that sickness: 12 of 700 seeds over 1.5 s, worst 3.5 s; then 2 of 500, worst 1.6 s |

The [vote tree](racing-proposers.md) removed most of the racing failures at the same time, by shortening every racing height. In the end 0 of 10,000
seeds fail, and 11 exceed 1.5 s.

### What did not work

- Ignoring round trips above twice the usual one, instead of capping the estimate there: 11 against 10 seeds over 1.5 s.
- Copying every detoured packet to the proposer: a small gain, and twice the packets while peers are silent.
- Making another racer the collector of a racer's own clients: that racer may be the sick one. Failures went from 2 to 3 of 2,039, and the median rose.
- A notice on two unanswered probes, without waiting for work: no gain, since collectors turn to the backup as fast.
- Withholding the acknowledgement, instead of refusing, when a node cannot relay. It was never run: after a partition every relay would wait for another's.

## Overload is not sickness

| What looked like sickness | Change |
| --- | --- |
| A three-way partition: each side demoted the proposer before it knew that it had no quorum, and proposed a rival. 20 of 20 seeds | A backup needs an answer from another site to a query sent since the block was due. 2 of 20, and 0 of 30 once a backup in doubt waits a second |
| After the heal, the proposer was suspected only because it was heard last | Its replacement waits a probe's timeout from the return of the quorum |
| A backup that was slow to verify took its own lag for the proposer's | A probe succeeds on a block that has arrived, verified or not |
| Every proposer is late in a burst | After a backlog, a half-full block or a stall, timeouts triple, and probes demote nobody within 6 s of the last demotion |

`--family overload --max-nodes 9` went from 12 failures in 996 seeds to 0 in 1,000, together with the changes of [overload](overload.md).

## Several sick proposers in a row

On 315 real validators, a tenth of them omitting, a healthy proposer on a saturated machine was demoted and two omitting ones followed. Each kept the role for
0.7 s, and one transfer took 2.6 s. In the simulator, with 150 validators at 5,000/s and up to three omitting proposers in a row, the worst of 12 seeds
took 3,756 ms. It takes 1,724 ms after three changes:

- The handover goes straight to the successor, and that stream was cold: four one-way trips. The proposer now opens it at the start of its term.
- The handover could overtake its parent or the notice, and was then dropped or not spread. The successor now always spreads it, once it holds the parent.
- The first proposer's backlog excused the second's broken promises. The successor is now judged by the transfer that it was shown. Judging by the
  latest such transfer, one round trip after it was shown, demoted a healthy successor in 2 of 12 seeds. The oldest and two round trips demote none.

A probe also gets 0.2 ms for each transfer of the last block, so that a busy proposer is kept.

## What it costs while all is well

The comparison is a build without probes, promises, and acknowledgements of transfers and blocks.

| | With | Without |
| --- | --- | --- |
| 15 real validators on six cores at 5,000/s, three alternating runs: p99 | 240, 247, 252 | 245, 254, 247 |
| Percent of a core for each validator | 8.3, 8.2, 7.7 | 7.5, 8.0, 8.3 |
| `sim load --nodes 120`, seeds 1 to 3: p99 | 684, 663, 756 | 576, 451, 588 |
| The median machine's CPU, % | 74, 81, 72 | 74, 81, 69 |

In the simulated network the busiest machines are at 97 to 100%, and their p99 reacts to any work. Over six seeds, removing probes and promises lowers it by 1%,
the blocks' acknowledgements by 5%, and the transfers' by 14%. The last is the CPU of sending them, at the proposer and the collectors: a larger window and longer
timeouts change nothing, and batches every 25 or 40 ms gain at most 3%.

## On 63 one-core machines

315 validators at 5,000/s. Latencies are p50 / p99 / slowest in milliseconds. The sick runs have a tenth of the validators on a release that omits transfers, and 16 behind links with 200 ms
of delay, 5% loss and 10 Mbit/s.

| Build | Run | Latency |
| --- | --- | --- |
| Before the last fixes | Sick, four times | 293 / 957 / **2,157**, 319 / 1,735 / **2,559**, 316 / 734 / 1,228, 290 / 636 / 1,247 |
| `c29d913` | Sick, 75 s | 331 / 1,064 / **2,035** |
| | Steady, 10 s, twice | 405 / 1,391 / **2,126**, 305 / 591 / 785 |
| The same without probes, promises and acknowledgements | Steady, alternately with the last row | 271 / 399 / 608, 283 / 487 / 768 |

The defences cost far more here than on one machine, although a validator's CPU time differs by only 2%. The slow steady run demoted a healthy proposer, and resent 8,136 transfers.
The other resent 444, and the runs without the defences resent 0 and 27. So the cost is probably that of timeouts which fire on a merely busy core. We have not yet separated the three mechanisms on these machines.
