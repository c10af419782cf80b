# Faults at the peak

**Problem.** On the small network at 35,000 transfers/s, about four fifths of its capacity, the slowest transfer took 2.9 s when a fifth of the machines paused with the proposer, and 6.8 s in `restart --all`.

## The limit

A transfer that just misses the failed proposer's last block is 250 ms old. The backup's first block follows after 480 ms, or after 850 ms if its predecessor has failed too and every timeout runs out.
That block takes 350 to 640 ms with its ballot. So the limit is 1.1 s, and the worst case 1.7 s. `TestFailoverPathFitsInThePromisedLatency` adds up those durations.

At four fifths of the capacity, the backlog of 0.5 s takes 2 s to drain. That delays nobody further only if it drains oldest first, and if the failure adds no work. Neither held.

## Where the time went

Both the simulator and the real runs had the backup's first block in time. The late transfers lost their second in these places:

| Cause | Seen in |
| --- | --- |
| [Turns put a busy account's old transfers last](bugs/bug-backlog-drains-out-of-order.md) | The simulator |
| [Duplicates filled the backup's queue, which then dropped acknowledged batches](bugs/bug-backup-drops-acknowledged-batches.md) | The simulator |
| [A collector failed too, and its transfers waited for its suspicion](bugs/bug-collector-fails-with-proposer.md) | The simulator; the real pause fits it |
| [The backup handed over at once](bugs/bug-backup-hands-over-needlessly.md) | The simulator |
| [A node started beside the proposer](bugs/bug-restart-starves-proposer.md) | Both |
| [Only some validators obeyed the notice](bugs/bug-notice-splits-routes.md) | The real restart |
| [Lenient roots dropped the proposer's chunks](bugs/bug-lenient-roots-drop-chunks.md) | The simulator |

## Each change

204 simulated validators, four on a machine, at `--cost-scale 0.55` with stolen time. They carry 50,000 transfers/s with a p99 near 1 s. The fault is `pause-machines` unless stated: a fifth of the machines, with the proposer's.
Each row compares one change on the same seeds. Other work landed between the rows, so only its own two columns compare. The figures are the mean and the worst of each seed's slowest transfer, in ms, and the seeds over 2 s.

| Change | Rate, seeds | Before | After |
| --- | --- | --- | --- |
| Every second transfer by age | 40,000, 8 | 2,038, 2,704, 4 | 1,818, 2,453, 3 |
| The same, `slow-successor` | 40,000, 8 | 1,793, 2,184, 2 | 1,705, 1,952, 0 |
| Whole batches in every mode, each queued once | 40,000, 6 | 2,083, 2,726, 2 | 1,779, 2,172, 2 |
| Probes of the collectors | 38,000, 8 | 2,591, 6,915, 3 | 1,844, 2,870, 2 |
| No handover for the wait for the fence | 38,000, 10 | 1,990, 3,356, 3 | 1,749, 2,581, 2 |
| The same, `slow-successor` | 38,000, 8 | 1,646, 2,494, 1 | 1,601, 1,741, 0 |
| Routes around the accuser's build: 108 validators, a fifth lenient, a forgery every 500 ms | 34,000, 8 | 2,019, 5,205, 3 | 860, 1,532, 0 |

Single seeds got worse with every change, since a run diverges from its first differing packet. The end of an outdated fence was not timed: the simulator did not show that split.

### A rolling upgrade

The fault `rolling-upgrade` kept 0.9 s, and so hid the miss. A harsher model showed it: a batch every 3.3 s as on the real network, and each start competing for its core until it has had 0.9 s of it.
300 validators at 38,000 transfers/s, four seeds of four batches each:

| Batch | Slowest transfer, ms |
| --- | --- |
| 15% of the nodes, which the default mode of signature checks would have got | 9,344, 1,454, 10,746, 9,669 |
| 7.5%, as in release 4 | 906, 882, 1,153, 946. On 600 validators in the budgeted mode, one run demoted the proposer and took 1,961 |
| **15% of the hosts, without the proposer's** | 673, 729, 766, 780 |

## Results

The simulator, as above, at 38,000 transfers/s on twelve new seeds. The old build runs `budgeted`, and the new one `shared`, with other work on overload and relays in it.

| Fault | Old: mean and worst of the slowest transfers in ms, seeds over 2 s | New |
| --- | --- | --- |
| A fifth of the machines, with the proposer's | 2,172, 5,750, 4 | 1,535, 1,913, 0 |
| The proposer's machine alone | 1,232, 1,577, 0 | 1,263, 1,415, 0 |
| A fifth of the machines, on 600 validators, six seeds | Not run | 1,685, 1,922, 0 |

Four seeds of a heal after 15 s in three parts, at 5,000 transfers/s, kept 1,490 ms. Twelve other seeds of the first row had one run of 2,190 ms, so it is not met on every seed.

Real processes on three cores of one machine, with every audit passing:

| Case | Slowest transfer, ms |
| --- | --- |
| Upgrade of 12 validators from release 4 at 25,000 transfers/s | 948 |
| The proposer and a fifth pause at 35,000 transfers/s, `--verify all`, two runs each | Old 1,216 and 1,435, new 1,070 and 1,023 |
| 24 validators at 5,000 transfers/s, sent after a heal that ends a 15 s outage | 1,380 |
| The same, sent once the validators serve after a power loss | 1,310. The old build had 2,670 with 36 validators |

The small network at 35,000 transfers/s, with only the turns, the whole batches and the smaller restart batches in: 4,622 ms in the pause, and 3,521 ms in `restart --all`.
It showed the handover and the split routes of the first table.

With all changes, at 40,000 transfers/s, both cases still miss 2 s:

| Case | Median, p99 and slowest in ms | What was late |
| --- | --- | --- |
| The proposer and a fifth pause | 323, 1,265, 2,098 | Not traced: the sampled rows hold no transfer over 2 s |
| The same again | 354, 1,610, 2,390 | The backup built its first block 635 ms after the proposer's last. One other site's transfers then reached it slowly for over a second, for a reason not found |
| `restart --all` | 387, 2,057, 3,083 | A load generator stopped responding as the command began, 2 s before the first node stopped. The one that took over its rows sent up to 2.5 s late |

In the restart, the slowest sampled transfer after second 6 took 1,736 ms. The load ended after 45 s and the command after 68 s, so the proposer's host restarted without load.
Whether the command caused the generator's stall is not known.

## What stands in the way

- A tip with `FlagBacklog` turns the silence rule off. A proposer that fails right after such a block is found in 950 ms, and a slow backup on top of that took 6.7 s in one seed.
- A new relay root's streams to other sites start cold. On the small network, its first large blocks took 300 to 550 ms longer.
- Both late episodes of the real restart coincided with all validators writing a snapshot. That it caused them is not shown.
- With six validators on a core, catching up after a heal takes the CPU that new transfers need: 9 of 10 simulated seeds are late.

## Not chosen

| Option | Why not |
| --- | --- |
| Only age, no turns | No better than half of each (1,924 ms against 1,818 on eight seeds), and a flood would delay every other account |
| The proposer takes batches however long its queue has waited | It changed three of eight seeds, by at most 255 ms. The turns need a short queue there |
| A backup's lateness does not count at all until its first block | A backup at half speed then kept the role, and took 4.4 s in one of eight seeds |
| The backups keep their order while a suspicion is new | No gain when the first backup pauses too: 1,874 ms against 1,851 on 18 seeds |
| The backup's second block holds at most 8,192 transfers | No gain: 1,525 ms against 1,535 |
| A start at a lower priority | Each node has its own session, so with scheduler autogroups its priority does not count against its neighbors. A process also cannot raise it again. Not built |
| A proposer hands over when a neighbor stops | It would also cover a neighbor's crash. But in a rollout the role would move every few batches, instead of once. Not built |
| A fenced root refuses a chunk, so that the proposer chooses another | A proposer that really omits would search until it finds a root that has not heard the notice. Not built |
