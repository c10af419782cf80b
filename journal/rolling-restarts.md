# Joins, rolling restarts and catching up

**Goal.** With 2,000 validators under load, a new node votes within 8 s, and a rolling restart of all takes at most 60 s.

**Problem.** On 496 one-core machines at 5,000 transfers/s, `add` took 31 s. A restart did 170 nodes every 8.4 s, and then waited without end for three nodes of one saturated
machine. On 150 machines at 30,000/s, a join took 14.6 s, and an upgrade reached 240 of 600 nodes in 75 s.

## Where the time went

| Stage | Measured | Floor | Why it was more |
| --- | --- | --- | --- |
| From the choice of a batch to its first SIGTERM | 3.3 s, after 1.8 s for the choice | 0, if it overlaps | Two inventories of 8 MB each, which wait for the slowest of 496 hosts |
| The stop | 0.85 s | 0.7 s, in which peers route around the node | |
| From the stop to the launch | 1.15 s | A round trip | Every start waited for the slowest of 200 stops |
| Opening the store, hashing the binary and the keys | 0.5 s | 0.15 s of CPU | |
| Replaying the log | 0.7 s on an idle machine, up to 10 s at 30,000/s | 0.5 µs a transfer, of which 0.15 is execution | Up to 576 blocks since a proven snapshot. The log bypasses the page cache, so it is read from the disk |
| Fetching the missed blocks, and the gates | 1.0 s | About five round trips | |
| Noticing that the batch serves | Up to 2.6 s | A round trip | A poll of all nodes, and 1.1 s of sleep |
| With a release, its check | 2 polls, or 34 blocks | One block | |
| Archive nodes | Three more batches | 0 | |
| `add`, until the launch | 2.5 s | Two calls to all hosts and four to one | Four calls to all hosts |
| A joiner's snapshot and blocks | 26 s, with no idle CPU on its machine | About 2 µs a transfer | 520 blocks, many from an overload, beside the first touch of 160 MiB of heap |
| The 32 blocks of the roster change | 3.5 to 4.8 s | 0, if it overlaps | It began after the catch-up |

A node is down for about 4 s, so ten serial batches with 5 s of checks each cannot meet the goal, however fast a start is. And 32 blocks of up to 150 ms leave a serial join 3 s.
Both are therefore overlapped, rather than only shortened.

## Changes

| Change | Gain by itself |
| --- | --- |
| **Early joins.** A new node asks the peer that is furthest ahead to pass its join on. The proposer admits it for an unknown name while at most a seventh of the roster is unconfirmed. To consensus it is a member that is down | The 32 blocks overlap the catch-up. With a twentieth as the limit, the lagging validators of a loaded network would have refused it |
| **Batches of 15%,** less the nodes that are down anyway, with one node of each host first, and the archive nodes in the last ones | 7 batches instead of 13 |
| **No second wait for digests.** A start executes at least the 64 blocks since a proven snapshot, so only a release's first batch, and one over 15%, wait for 34 new ones | With the row above, about 60 s became 37 s for 21 validators (one run) |
| **Overlap.** The next batch is chosen, announced and checked while the last one starts. It then takes the room that is left, once that is two thirds of the limit, or a third after 4 s. Only the starting nodes are polled. A few lagging nodes get no batch of their own | With the rows above, a cycle of 3.7 s for 230 nodes instead of 8.4 s for 170 |
| **A few slow nodes are not awaited at the end.** After 10 s, up to 1% of the nodes that accept blocks are only named | Not timed. It would have ended the run below after about 50 s |
| **Starts wait for the stops of 24 hosts,** not of all. One call for both would overlap a node's events, from which the audit derives when its old process could still answer | Not measured |
| **A snapshot every 128 blocks and 24 MiB,** instead of 256 and 64 MiB. At 30,000/s, 256 blocks were just under 64 MiB, so every second snapshot was skipped | A start replays 64 to 192 blocks instead of 64 to 576. The slowest restore took 1.3 to 1.8 s instead of 2.3 to 2.7. It costs a machine about 0.5% of its core more at that rate, by estimate |
| **The heap is reserved once the node votes** | Not measured: only virtual machines with untouched memory show it |
| **Downloads from the own machine.** A MB/s costs a machine of the test network 1% of its core, against about 0.25% over loopback | None on one machine, where a joiner served after 1.95 s instead of 1.84 |
| **Imports for stragglers.** Saturated validators stayed 15 to 31 blocks behind, just short of state sync. There they sent 130 queries a second, and verified and synced each accepted block | A third of the queries, and no signature checks. [Below](#a-saturated-host) |
| **Short ranges of headers** come as one peer's confirmation | One round trip of eight in each step |

## Measured

**Full network,** 5,000/s, one run each, on machines with far less stolen time than in the first runs. `add` took 5.2 s. The last batch of a restart began after 32 s, and all but three nodes served
after 45 s. The command returned after **77 s,** since two nodes of one machine imported hardly faster than the chain grew. The slowest transfer took 1,465 ms. Neither was run at 30,000/s.

**One machine,** with `scripts/measure_restarts.py`: 20 validators on five pinned Xeon cores with IFMA, 30,000/s, data on tmpfs. The builds alternated, and the new one's runs were audited.
It lacked the short ranges of headers, the limit of a seventh, and the two calls before an `add`. Batches of three do not overlap.

| | Before, three runs | After, three runs |
| --- | --- | --- |
| `add` | 5.6, 5.8, 6.8 s | 4.2, 5.8, 3.9 s |
| An upgrade of all 21 | 59, 62, 59 s | 28, 30, 24 s |
| The slowest node's launch to its restored state | 2.4, 2.7, 2.3 s | 1.3, 1.8, 1.4 s |
| The run's p99 | 397, 464, 392 ms | **542, 599, 438 ms** |
| The slowest transfer | 750, 850, 698 ms | **773, 1,364, 877 ms** |

The p99 is worse, since three of five machines start a node at once instead of two, for a larger share of the run. 70 validators at 300/s upgraded in 23 s with overlapping batches.

**Power loss.** One of those five hosts was killed for 5 s at 30,000/s. Its four validators served 4.4 s after their launch, and the run had a p99 of 415 ms and a slowest transfer of 642 ms (one run, not audited).
`sim load --nodes 600 --rate 30000 --cost-scale 0.5 --fault power-tenth --fault-for 5s` includes the proposer's machine, and charges nothing for the downloads of state sync. In three seeds the slowest
transfer took 1,033 to 1,742 ms, and the p99 was 796, 882 and **1,198 ms**. Transfers that were sent after the machines had returned had a p99 of at most 497 ms.

### A saturated host

80% of one of the five cores was stolen for 15 s, at 30,000/s. With 60% that host kept up. The builds did not strictly alternate, and only one run was audited.

| | Mean lag of its slowest validator, in blocks | p99, ms | Slowest transfer, ms |
| --- | --- | --- | --- |
| Without imports for stragglers | 45, 43 | 730, 732 | 1,375, 1,071 |
| With them | 23, 22, 36, 29 | 998, 1,040, 786, 1,026 | 1,807, 1,982, 1,241, **2,052** |
| And `lagging` for 5 s after each | 10, 32, 45 | 708, 708, 568 | 1,067, 1,140, 1,126 |

Imports alone made the tail worse: each one made the node look current, so clients came, and waited for the next. With that fixed, the gain in lag is within the noise of these runs.

## An upgrade at 30,000 transfers/s

On 600 validators with 10,000,000 accounts, an upgrade had p50/p99/slowest of 556/1,860/4,298 ms. Its first two batches stalled the chain for over a second each, and the later ones kept the p99 near 1 s.

- **The first batches held only gateways.** "One node of each host first" took each host's first validator, through which blocks enter its machine. So 89 of 150 gateways stopped at once, and then the rest.
- **Starts move the roots.** A start saturates its machine, which the trees then avoid for 10 s. In the traces of the later batches, the hop between sites often took 230 to 420 ms instead of 25 to 35. That fits a new stream's handshakes.

`sim load --nodes 408 --rate 30000 --cost-scale 0.5 --warm-up 1500ms --fault rolling-upgrade --fault-at 0s --fault-for 11s --duration 11s` restarts two batches. With 600 validators and the old order, it gave 558/2,279/2,974.
Each cell is one seed's p99/slowest in ms. The fault now has the chosen variant.

| Variant | Seeds 1 to 3 | Verdict |
| --- | --- | --- |
| The old order, 15% | 1,676/2,279, 2,614/3,605 | |
| No proposer, first backup or collector in a batch | 2,609/3,355 | No gain |
| The same, and a start does not count as load | 1,597/3,540 | No gain |
| The old order, 5% | 863/1,116 | Three times as many batches |
| Consecutive hosts begin with different validators, 15% | 854/1,376, 966/1,684, 864/1,672 | Chosen up to the signature budget |
| That, without those roles | 741/1,032 | One seed. Not built, since the roles must restart at some time |
| That order, and a start does not count as load (seeds 2 and 3) | 940/1,345, 1,008/1,481 | No clear gain, so a start at a lower priority was not built |
| **That order, 7.5%** | 693/1,262, 732/983, 640/823 | Chosen above the signature budget. It takes about twice as long |

I had expected the roles or the verdicts of two builds to be the cause.

## Rejected

| Option | Why not |
| --- | --- |
| A checkpoint at a graceful stop | No block proves it, and the release that wrote it may be the faulty one that is being rolled back. Trusting only one's own build would speed up plain restarts, and not the upgrades that users run |
| Starting the new process before the old one stops | It hides the whole replay, but needs two processes on one data directory, and twice the memory |
| Shorter blocks while a roster change waits | Most of a validator's cost is for each block, and under churn a change always waits |
| Pipelining imports with their syncs | The joiner's machine had no idle CPU and no I/O wait |
| One download for the four validators of a machine that are equally far behind | Three would wait for the fourth, for about 15% of their CPU. They share only what one already has |
| Skipping the hash of each replayed block | A tenth of a start that now takes 0.35 s of CPU |

## Wrong guesses

I expected the node's start to dominate a rolling restart. On the full network the operator's inventories took longer. And a first version of the straggler's rule used the lag alone. On paper that
never ends for a distant site, whose every import takes longer than the threshold, so the rule compares two gaps instead.

Each restart also replaces a record of the address book, and a bucket with a replaced record used to be sent whole. With 2,000 simulated nodes, a batch cost every node 629 packets. Replies now hold
mostly the records of the last 2 s: 157 packets, and the same time to converge.

## The rules in detail, at `f21ef4da`

### Releases

A release is a named copy of a snownet binary. `up` copies its own binary as `default`, so
rebuilding snownet does not change an existing network. To start on another binary, run `release add`
before `up --release NAME`; if no release was added, `up` gives that name to its own binary.

```sh
snownet release add v2 ./snownet-v2
snownet restart --all --to-release v2                          # upgrade
snownet restart --release v2 --to-release default              # roll back
```

`restart` works in batches of `--batch` nodes, spread over the hosts: nodes that do not vote first, archive nodes in the last batches.
The default is 15% of the network less the nodes that are down, and at least 10%.

1. A batch begins only if the other nodes are a quorum and, if there are several archive nodes, one of them keeps serving.
   A roster of one or two stalls instead.
2. It ends when its nodes vote and serve. Batches of ten or more overlap instead: nodes that still start count against `--batch`, and the next batch takes
   the rest. That excludes a rollback and `--resync`. A release's first batch waits for four fifths of its nodes.
   At the end, nodes that accept blocks but have not caught up after 10 s are only named in a warning, if they are one or at most 1%.
3. With `--to-release`, the batch must then accept a new block. The first batch, and any of over 15% of the nodes, waits for 34.
   A command that finds nodes on the release already checks those before it stops a voter.
4. It stops with exit status 1 if a node on the new release is `diverged` or has exited, if the releases disagree, or if the new nodes accept no
   block for 30 s. It also stops if a quorum runs the new release and nodes on the old one diverge.
5. It stops if a node on another release reports an invalid block from one on the new release. Until those nodes are rolled back, only `--force` continues.
   `add --release` and `up --to-release` refuse that release too, and a plain `add` or `churn` chooses another.

With `--all` or `--release` as its only selector, a rollout also covers the nodes that join while it runs: `add` and `churn` give them
the new release, and the rollout ends when no member is left on the old one. A second such rollout to another release is refused.

A ledger bug shows only when transfers trigger it, so upgrade under load. A minority on a faulty release becomes `diverged`, and serves
again once it is rolled back. If neither side is a quorum, the chain stalls and `status` names the disagreement. The rollback then
restarts its nodes together, without `--force`. Any other change of release needs `--force`, because it lets that release decide the disputed block.
A disagreement shows only while the nodes run, so stopped nodes with several releases first start on their own, and must accept a block before any of them changes its release.
Only a rollback or `--force` skips that. The check starts every stopped node, selected or not.
A rollback is a move to a release that a quorum ran earlier and that was not itself rolled back. Each directory records those whenever it changes a release.
While the nodes have several releases, only voting nodes count towards that quorum and towards the default release of `add`.

`--resync` deletes each node's key, log and snapshots, so that it syncs from its peers. It keeps `history/`. It is refused unless the other nodes are a quorum, hold every
block that the node has, and have its last block in their chain. `--force` skips these checks, and moves a forked node's history to `quarantine/`.

An archive node is resynced only after another one has been verified.

## A notice that came after the stop

**Problem.** An upgrade of 600 validators at 30,000/s had its worst seconds, of up to 4.3 s, just as its first two batches stopped. Those held the first validator of each machine, and so every gateway and root of the relay.

A stopping node kept its heartbeat still for 700 ms. But a suspicion needs 60 queries, and with staggered rounds a validator sends 25 to 40 a second while all are answered. In the simulator the median validator suspected the batch 1.5 s after its notice.
So the batch stopped with all its roles, blocks took 600 ms to spread, and the healthy proposer was demoted.

| Option | Verdict |
| --- | --- |
| A notice of 2 s | Each batch takes 1.3 s longer, and a larger roster needs more |
| More queries | Nothing tells the peers when to send them |
| A message to every validator | 2,000 datagrams from each of 300 nodes |
| **One last beat with the [degraded flag](degraded-links.md)** | Chosen. It spreads like any beat, and changes no format. The node still gets the blocks that answer its clients. Where peers ignore the flags, the silence that follows works as before |

504 simulated validators at 30,000/s and cost 0.6, of which 15% stop, each the first of its machine. Those machines then run 1.5 times slower.

| Seeds 1 and 2 | Before | After |
| --- | --- | --- |
| Until the median validator avoids the whole batch (seed 1) | 1.5 s | Under 0.4 s |
| Slowest transfer, ms | 2,368 and 2,638 | 1,262 and 741 |
| Transfers over 1 s | 32,122 and 32,211 | 652 and 0 |
| The proposer is demoted | In both | In neither |
