# Membership runs

Every run of the membership measurements, in order for each subject. All ran on one 32-core AMD EPYC virtual machine, with 1,000,000
accounts, three emulated sites (round trips of 30, 50 and 70 ms) and 3% double-spends. Unrelated networks ran at the same time, so each
run gives the range of the one-minute load average. The scripts are in `scripts/faults/`.

## Joining a long chain (`join.py`: 40 validators, 5,000/s)

| Commit | Chain | Load | One node, 3 times | 20 at once | Backfill | Slowest transfer | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b21a0a4 | 5 million | about 85 | | | | | **Did not start** |
| b21a0a4 | 5 million | 44 to 79 | 5.0, 4.8, 4.8 s | 9.7 s | 29 s | 1,334 ms | **Miss:** 2.02 times one node, and the limit is 2 |
| 2fbd29d | 50 million | 44 to 137 | 4.7, 5.0, 5.1 s | 8.7 s | 286 s | 1,307 ms | Pass: 1.74 times |

- In the first run another process held one node's API port, and `up` failed naming it. The holder had exited before I looked. Launchers
  that kept their port claims in another directory were still running then, which would explain it.
- 20 joins exceed a quarter of 44, so they take two roster steps of 32 blocks (3.3 s each), where one node takes one. The ratio is
  therefore near 2 by design, and start-up time decides the side. It was not measured with 80 validators, where one step is enough.
- The digest of each single node, and of the batch's last, was the one in the chain 32 blocks later. `audit --results` passed both times.
- Backfill ran at 172,000 and 175,000 transfers/s. Its throttle of 16 MiB/s sets that rate.

## Replacing every validator (`turnover.py`: 40 validators, 1,000/s)

One run: 8b63235, load 143 to 658, pass. Four rounds of `add` (8.0 to 15.8 s) and `drain` (6.0 to 9.0 s) took 73 s. The slowest
conflict-free transfer took 1,851 ms; the sender was up to 1,205 ms late. A retry from height 11 was answered with height 11, and a
double-spend of it was rejected naming the winner. The node stopped beforehand voted 22.9 s after its start. `audit --follow` passed.

## From 1 validator to 100 and back to 3 (`growth.py`: 200/s)

| Commit | Load | Result |
| --- | --- | --- |
| f553c2c | about 60 | **The script crashed** after the last drain, because `status` also lists drained nodes. No audit ran. Slowest answer 1,404 ms; the 217 unanswered rows were due at the crash or after it |
| 83353c3 | 43 to 77 | Pass. Up in 81 s, down in 56 s, slowest transfer 1,374 ms. With one of three killed, `drain` refused another. `audit --follow` passed |

`replay` resends through another node, which would hide a transfer lost by `drain`. So a separate client without retries posted to a node
until it answered 503 (9375447, 6 validators, 1,000/s beside it, load 32 to 50). In three drains the node took 1,140, 1,160 and 1,060
transfers, and had 110, 147 and 216 pending at its first 503, the replay's included. All were accepted. That client's first run crashed
on my wrong guess at the JSON of `keys export`, before any drain.

## A minority cut off for 5 minutes (`minority.py`: 12 validators, 1,000/s)

One run: 8b63235, load 84 to 659, pass. Four validators were cut off at height 109, and four nodes were added on their side. All eight
stayed at height 108 and decided no transfer. The roster was down to 8 after 73 s. They voted again 6 to 17 s after healing, in a roster of
16. `audit --follow` passed all five promises. The slowest transfer took 2,380 ms, during the cut, when P3 does not apply.

## Empty, old and damaged disks (`disks.py`: 12 validators, 1,000/s)

| Commit | Load | First read | First vote | Audit |
| --- | --- | --- | --- | --- |
| 8b63235 | 51 to 659 | 1.0 to 1.2 s | 4.4 to 4.6 s | **P3 failed:** 598 transfers took 2.0 to 2.5 s |
| 2fbd29d | 41 to 137 | 1.4 to 1.6 s | 4.9 to 5.0 s | Pass; slowest transfer 962 ms |

In both runs each node first read and voted above every height acknowledged before its start, and took a new key. The damaged node logged
the file and offset. "Votes" is the `voting` field of `/v1/status`; no packets were captured.

All 598 late transfers were sent within 91 s, while the load average was above 500, and over five minutes before the first disk was
replaced. Around the three restarts the slowest took 676 ms. The second run is the same test without that starvation, not a fix.

## Memory and disk over 50 million transfers

Four validators, one an archive, executed every transfer in consensus. Memory is `VmHWM`. Disk is the allocated size of the data
directory, sampled about twice a second, on the three nodes that prune. Each run is three replays on one running network:

```sh
snownet up --nodes 4 --archive 1 --accounts 1000000 --sites 3 --site-rtt 30ms,50ms,70ms
snownet replay --rate 39000 --duration 442s --drain-timeout 90s    # three times
```

| Commit | Load | Accepted | Peak memory, MiB | Peak disk, MiB | Result |
| --- | --- | --- | --- | --- | --- |
| bd2cf58, at 36,000, 32,000 and 32,000/s | 32 to 659 | 50.6 million | 517 (the archive), 495, 479, 477 | 858, with a log of up to 321 | **Miss:** memory |
| 9375447, at 39,000/s | 7 to 95 | 50.2 million | 288 (the archive), 414, 395, 393 | 885, with a log of up to 369 | Pass |

**Memory.** The state grew from a 6 MB snapshot to 23 MB, starting with the second replay. I first blamed nonce gaps between any two
replays, but the second run stayed at 6 MB, so the gaps probably come from the *interrupted* replays. The peak came at a snapshot, and the collector lets the heap double. The node now sets a soft memory limit
(`internal/node/memory.go`). A lower `GOGC` would cost CPU at every heap size, and a fixed limit would be too low for more accounts.
The second run's small state does not test the limit, so I also restarted the first run's network with it (7e84cf3, 32,000/s for 205 s,
two snapshots under load, load average 4 to 8): the peak was 446 MiB.

**Disk.** The log of full blocks fits beside 512 MiB of history, so I changed nothing. With `--proposers 3` under overload it does not; see
[the limits of storage](storage.md#limits).

**A client that never caught up.** I interrupted the first two replays of the first run, with 438,192 and 424,795 transfers pending. After a
CPU shortage the first stayed at 21,000 transfers/s while the validators were mostly idle. `client.Pool` paused 1 s after a 429, ramped up
until the node refused again, and repeated that. It now keeps to the number that the node held at the refusal, for 10 s. With 4 validators,
30,000/s and all paused for 8 s (one run each, load about 120), the 20 s after second 20 accepted 17,600/s before the change and 36,800/s
after it. That second run then fell to 19,000/s for 20 s, with a late sender; I did not trace why. The third replay, with the change, had
632 refusals and a slowest transfer of 1,969 ms.

**Audits.** In the first run, `audit --results` passed P1 and P2 for all three replays (52.2 million answers). **P3 failed** for the two that
fell behind (6.4 and 5.6 million late transfers, the slowest 408 s), and passed for the third. Each audit took 13 to 18 minutes, the last
part of it without progress output. The second run wrote no results file, to save disk; `replay` found no wrong or missing answer, and
`audit` passed P2. At 95% of the chain's capacity its backlogs cleared slowly: the three replays had a p99 of 44, 3.1 and 1.5 s.

## Latency during a snapshot (`snapshots.py`: 12 validators, 5,000/s, 600 s, 5 snapshots)

"During" is the 40 blocks from each snapshot height. The other 25 offsets in the interval show the noise.

| Commit | Load | p99 during | p99 outside | Other offsets | Result |
| --- | --- | --- | --- | --- | --- |
| 2ceb8de with the memory limit | 28 to 95 | 540 ms | 259 ms | 236 to 483 ms | **Miss** |
| 7e84cf3, with copy-on-write pages | 7 to 91 | 514 ms | 284 ms | 231 to 590 ms | **Miss** |
| The same ledger, on an otherwise idle machine | 1 to 4 | 233 ms | 235 ms | 231 to 239 ms | Pass |

In the first run the five snapshots had a p99 of 297, 237, 247, 494 and 668 ms.

- **Every time,** the slowest transfer of the snapshot's own block was about 50 ms or more above the usual 240 ms. Each validator copied 24 MB of
  ledger before answering. The ledger is now an array of copy-on-write pages. In `go test ./internal/ledger -bench .` (one run each, load 27),
  `Clone` went from 9.5 ms to 0.03 ms, and an ordered transfer from 142 to 174 ns.
- **The 494 ms** began before the snapshot height (382 ms in the 40 blocks before it). **The 668 ms** coincided with two snapshots that took
  554 and 726 ms to store, against about 80 ms. Two networks at over 30,000/s shared the disk. I could not separate that from the snapshot's own writes.

In the second run they had 225, 239, 370, 622 and 233 ms, and the snapshot's own block took 219 to 263 ms, like any other. The two high
figures are single stalls. Each came within about a second of a snapshot of the 39,000/s network on the same disk, which prunes 360 MB of log.
Transfers over 400 ms also came in ten bursts outside the windows. The third run, with nothing else on the disk, shows no effect
of a snapshot at all, which points at the shared machine.

## Release 1's results

These were the manual's figures for release 1, on all 32 cores.

| Script | Network | Result | Load average |
| --- | --- | --- | --- |
| `join.py` | 40 validators, 5,000/s, a chain of 50 million transfers | `add` takes 4.7 to 5.1 s, and 8.7 s for 20 nodes. An archive backfills 175,000 transfers/s | 44 to 137 |
| `join.py --transfers 5000000` | The same, with 5 million | 4.6 to 5.0 s, and 9.3 s for 20 nodes | 4 to 14 |
| `turnover.py` | 40 validators, 1,000/s | All are replaced in 36 s, and the slowest transfer takes 0.38 s. Old nonces keep their outcomes | 7 to 11 |
| `growth.py` | 1 to 100 to 3 validators, 200/s | 79 s up and 55 s down. The slowest transfer takes 0.81 s | 4 to 11 |
| `minority.py` | 4 of 12 cut off for 5 minutes, and 4 added to them, 1,000/s | They accept nothing, are evicted within 74 s, and vote 6 to 15 s after healing | 7 to 34 |
| `disks.py` | 12 validators, 1,000/s | With an empty, old or damaged disk, a node catches up, then answers within 2.0 s and votes within 5.6 s | 11 to 32 |
| `snapshots.py` | 12 validators, 5,000/s | p99 is 294 ms during five snapshots and 281 ms outside | 7 to 34 |
| [Three replays](#memory-and-disk-over-50-million-transfers) | 4 validators, 39,000/s, 50 million transfers | A validator peaks at 414 MiB of memory and, unless it is an archive, 885 MiB of disk | 7 to 95 |

## The same scripts on the one-step engine

Up to four ran at once, each pinned to a few of seven cores. The manual has the last run of each.

| Script | Cores | Result |
| --- | --- | --- |
| `turnover.py` | 3 | Pass |
| `growth.py` | 3 | **P3 failed:** 5.5 s at the slowest. 100 validators starved the sender, which was up to 5.1 s late |
| `growth.py` | 7 | Pass |
| `minority.py`, `snapshots.py`, `disks.py`, `join.py` | 1 to 3 | **No verdict:** the disk was full for half a minute, which ended each audit and stalled `join.py`'s chain. Before that, `snapshots.py` had a p99 of 345 ms during three snapshots and 251 ms outside, a **miss**, beside the audit of another network on the same disk. `minority.py` on one core had a slowest transfer of 4.9 s, with a sender 3.9 s late |
| `minority.py`, `snapshots.py`, `disks.py` | 3, 3, 1 | Pass |
| `join.py --transfers 5000000` | 4 | **P3 failed** at 9.2 s, with a sender 4.8 s late, and the batch took 16.8 s. The digest check failed too, because the script still compared with the block 32 heights later, as under rule version 1 |
| `join.py --transfers 5000000` | 7 | **Miss:** the batch took 12.5 s, 2.45 times one node. The sender was up to 1.0 s late, so 64 validators at 5,000/s probably exceed seven cores; no run on more cores has confirmed that |

## The last run of each script before early joins

Each row is one run of `scripts/faults/SCRIPT SNOWNET_BINARY OUTPUT_DIRECTORY`: real processes with 1,000,000 accounts and 3% double-spends, pinned to some
cores of a shared 32-core AMD EPYC virtual machine. All but `fleet.py` emulate three sites with round trips of 30, 50 and 70 ms. Every run passed the [audit](../docs/audit.md).
[The hour's plot](changing-fleet.md#an-hour-of-churn) is elsewhere.

| Script | Network | Cores | Result |
| --- | --- | --- | --- |
| `fleet.py` | 10 validators on 10 agents, 5,000/s, a chain of 100 million transfers | 7 | A fresh node serves within 0.9 s and votes within 4.4 s. An hour of churn completes 1,075 actions and replaces 23 hosts, 12 of them dead, without a failure. p99 is 143 ms, and the slowest transfer takes 0.51 s. Memory, descriptors and the address book stay flat |
| `join.py --transfers 5000000` | 40 validators, 5,000/s | 7 | `add` takes 4.9 to 5.2 s, and an archive backfills 161,000 transfers/s. Adding 20 at once takes 12.5 s, which **misses** the script's limit of twice one node |
| `turnover.py` | 40 validators, 1,000/s | 3 | All are replaced in 39 s, and the slowest transfer takes 0.87 s. Old nonces keep their outcomes |
| `growth.py` | 1 to 100 to 3 validators, 200/s | 7 | 77 s up and 52 s down. The slowest transfer takes 1.0 s |
| `minority.py` | 4 of 12 cut off for 5 minutes, and 4 added to them, 1,000/s | 3 | They accept nothing, are evicted within 73 s, and vote 7 to 13 s after healing |
| `disks.py` | 12 validators, 1,000/s | 1 | With an empty, old or damaged disk, a node catches up, then answers within 3.5 s and votes within 6.8 s |
| `snapshots.py` | 12 validators, 5,000/s | 3 | p99 is 241 ms during five snapshots and 244 ms outside |
