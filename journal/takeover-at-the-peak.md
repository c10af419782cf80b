# A takeover at the peak

**Problem.** On 150 one-core machines at 30,000 transfers/s, pausing the proposer's machine delayed transfers by up to 3,483 ms, and killing it by 2,147 ms. The successor's first block came 800 ms after the last one, and the backlog took 3 s.
Clients resent 26,000 to 51,000 transfers, and validators 39,000 to 90,000.

## Roofline

| Step | Least time | Was | Why |
| --- | --- | --- | --- |
| The next probe | 50 ms on average | Up to a block's deadline | A probe every 100 ms |
| Silence | 85 + 200 ms | About 500 ms, by inference | A round trip, and the stalls of healthy proposers. Of 12 runs on those machines whose proposer did not fail, seven had a gap of 250 to 400 ms between two blocks |
| The fence, and the backlog's way to the backup | 85 ms | One after the other | One round trip, for both at once |
| The gap between blocks | **480 ms** | 800 ms | With the 60 ms between the last block and the failure |
| The oldest transfer | **1,000 ms** | 2,147 to 3,483 ms | It is 170 ms old when it misses a block, and the first block takes 350 ms with its ballot |
| The drain | 0.7 s | 3 s | 15,000 transfers, at 50,000/s less the 30,000/s that arrive |

If the backlog drains oldest first and faster than transfers arrive, each later transfer waits less than the first. So the drain's speed hardly matters to the slowest transfer, but its order does, and so does any added work.
The old drain had both faults. Timeouts broke up the batches, and the collectors' queues then let accounts take turns, so a busy account's transfers passed 1.5 s and got an eighth of each block.

## Each change

`sim load --nodes 204 --rate 30000 --cost-scale 0.5 --fault slow-successor`, in which the first backup's machine runs at half speed. Each row adds to the one before. The figures are the slowest transfer in ms, for seeds 1 to 6.

| Change | Slowest transfer | Median |
| --- | --- | --- |
| None | 1,398, 1,941, 3,784, 2,435, 2,228, 1,578 | 2,085 |
| The notice moves the routes, and silence is timed by the usual round trip (not timed apart) | 1,159, 2,199, 3,160, 1,104, 1,823, 1,525 | 1,674 |
| Batches stay whole, no holder takes the gap for a loss, and the proposer orders batches by age | 1,139, 1,658, 2,680, 1,108, 1,073, 1,836 | 1,399 |
| A backup may hand over at once | 1,187, 1,052, 1,142, 1,381, 1,104, 1,760 | 1,165 |
| The first block holds at most 4,096 transfers | 992, 982, 1,270, 1,048, 1,023, 2,101 | 1,036 |

In seed 6 the backup was so slow that the second one stepped in too. The first block now waits for no verification once 1,024 transfers are ready. I did not time that alone.
With [the Pool's changes](busy-nodes.md), three seeds of that fault took 910 to 1,359 ms, and three of `pause-proposer-machine` 870 to 1,008 ms.

## On real processes

`scripts/measure_dense.py --rates 30000 --no-ifma --fail-proposer FAULT`: 24 validators on six cores, of which the proposer's stops for 3 s in a run of 10 s. The builds alternated, and all audits passed. "After" includes other changes.
Two runs each, as p50/p99/slowest in ms:

| Fault | Before | After | Clients' resends |
| --- | --- | --- | --- |
| `pause` | 223/817/1,138 and 225/822/1,259 | 230/678/937 and 228/603/960 | 16,000 twice, then 6,500 and 2,300 |
| `kill` | 260/889/1,219 and 250/790/1,147 | 237/685/1,001 and 221/608/794 | 18,600 and 18,200, then 6,400 and 2,100 |

So one machine never showed the miss. On 496 machines with 2,000 validators, the gap was 605 ms, and the p99 of the pause's second 1,318 ms (one run).

## The ends of terms

In that run the slowest transfers came earlier, at the end of a term: the successor stalled in its second block and was demoted. The only bad episode of a run of 180 s also began at a term's end.
So above the signature budget a proposer that keeps up now stays, unless it is over 75% busy and its successor has two classes of load less. Collectors had also opened a stream to only one of the three possible successors. Neither change is timed.

Two more causes were found by reading. Backups stopped probing between blocks that were over 100 ms apart, as they are at this rate. And a suspicion of the proposer reordered its backups, so the one that held the detoured batches was not always the one that took over.

## Not chosen

- **A backup that always gets a copy of each batch.** It would save only the round trip that the fence needs anyway, for 3 MB/s on a further machine and twice the collectors' bytes. Not built.
- **No wait after the notice.** A stalled proposer that wakes within that round trip would race the backup with an owned block. Not built.
- **Not counting the wait for the fence as the backup's own lateness.** It counted by accident, so most backups hand over in their first block, and the backlog is sent twice. Without that, resends halved (23,000 to 11,000) and a healthy backup gained 50 ms.
  But a slow one took 1,145, 1,328 and 1,392 ms instead of 910, 984 and 1,359. Counting it only on a loaded machine was slower in four of six further seeds. I kept the accident, although on 496 machines one such handover took 290 ms.

## A transfer that nobody checked

A promise check had seen three transfers take 2.5 s across the end of a term, with three racers. The suspect was the 1.5 s without resends after a full block. It was innocent.
A racer's last block of the term held the transfers, and reached their collector before the acknowledgement did. The change of the term dropped the wait for that acknowledgement, and requeued only transfers that the tip lacked.
So these had neither a timeout nor a check, and then the block lost. With terms of four blocks the simulator showed it several times a minute. Such transfers now get a check.

The failure of the proposer and all its backups had exceeded 2 s in one of 12 seeds. It now passes 24 seeds in each of its eight variants, with at most 1,733 ms. I did not find out which change did that.

## Heals

After a three-way partition of 15 s at 5,000/s, 150 simulated validators at cost 0.5 answered new transfers within 1.2 s, and the backlog in 3.4, 3.6 and 4.05 s. At cost 0.8, 120 took 1.6 s, and 4.2 to 5.2 s.
Shortening `CatchUpTime` from 1,750 ms to 300 ms gained at most 500 ms of that, and cost the new transfers 350 to 500 ms, so it stays. The drain is bound by CPU.

## The margin of `MaxTakeoverTime`

With detection delayed by 250 ms, the backup's first block is proposed 680 to 750 ms after the failure. A `MaxTakeoverTime` of 700 ms expired
just before that block arrived, so holders sent the backlog again. On 60 simulated validators, 4 of 10 seeds exceeded the bound on resends, with up to 1,979.
With 900 ms none does (857 to 1,166). The cost: a transfer that is lost during a longer gap between blocks is sent again up to 200 ms later.
