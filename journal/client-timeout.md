# One timeout for the Pool

## Problem

Release 1's Pool ([client-failover](client-failover.md)) had a rule for each run that had gone wrong: a median of heights, an exception
for nodes that hold over 256 transfers, another for old transfers, a recovery time after a stall, probes of idle nodes, a ramp and a
window after a 429. It still never left a node that serves but cannot forward (17 s), and never learned of a new node (142 of 200 payouts
timed out after a turnover). Its resends had no bound, and looked new to the next node.

## The rule

A transfer without an answer after its timeout goes through another node. The difficulty is that lateness has two causes, which need
opposite responses: if one node is at fault, all of its transfers must move at once, and if the network is slow, none should. TCP has the
same problem, and we use its answer (RACK): a send counts as lost once a later one has arrived. So a transfer's first resend is free if
its node is silent or unhealthy, or has got nothing later decided while another node has. Every other resend spends from a budget of one
for eight answers, which decays in a second.

These were rejected on paper:

| Option | Why not |
| --- | --- |
| The timeout alone, without heartbeats | At a median of 330 ms, a paused node costs 660 ms and not 250 |
| Mean plus four deviations, or the recent peak | A slow node's own answers raise the timeout until it is never late. The median ignores a minority |
| Only a budget | One that moves a fifth of the traffic at once also resends most of it after a block that is 600 ms late |
| One timer for each node | It misses a node that loses a tenth of its transfers, and one transfer that waits for its nonces marks every node in turn |
| Reconnecting to get past a load balancer | In a stall of the whole network, every transfer would be resent each time. A second connection costs nothing if it finds the same node |

## What the model found

`script_test.go` runs the Pool on a virtual clock against a model of a network whose answers take 300 to 500 ms.

- **Resending to a node that was just heard from** is right after a silence, and wrong for nodes that cannot forward, since those send the
  most heartbeats. With a fifth of 600 nodes cut off, the slowest transfer took 12.4 s. Choosing a node that has just got a transfer decided gave 1.36 s.
- **A bug.** The Pool took its own request for an immediate check for a pause of its process, and restarted every silence timer: 1,160 ms, and 970 ms without it.
- **Dropping release 1's probes of idle nodes was a mistake,** which a review of the replaced tests found. With 9 of 10 idle nodes paused, a transfer was
  sent up to 6 times. A silent node's transfers again go only to a node that was just heard from.
- **A suspension of one timeout** ended before a large site's rotation came back to the node, so it did nothing: 7,008 resends of 44,000. With 16 timeouts, 3,656.
- **Of 30 mechanisms that we disabled one at a time, 11 broke no test.** Nine got a test. Two were removed: a silence timeout that followed the
  latency (it ranged only from 250 to 333 ms), and a filter for the latencies of overtaken transfers.

| Model, at 2,000 transfers/s | 5 nodes | 600 nodes |
| --- | --- | --- |
| A fifth paused: slowest transfer | 978 ms | 978 ms |
| A fifth serve but cannot forward: slowest transfer | 1,318 ms | 1,332 ms |
| A stall of 700 ms: resends, of 7,400 transfers | 124 | 266 |
| A stall of 15 s: slowest transfer sent after it | 980 ms | 680 ms |

Those figures are from before the last two removals. Ten real validators in three emulated sites, at 1,500/s on three cores, one run each:

| Fault | Slowest conflict-free transfer | Resends |
| --- | --- | --- |
| Two paused | 413 ms | 113 of 19,500 |
| Two cut off | 615 ms | 191 of 22,500 |
| One that can receive but not send | 715 ms | 143 of 22,500 |
| A three-way partition of 10 s | 651 ms after the heal; the backlog is answered in 2.6 s | 2,194 of 30,000 |

## A site that is cut off

On 1,332 validators, with a generator in each site, transfers sent around the cut of one site took 8 to 11 s. The model had no sites, and
reproduced it once it had: 2,782 of 9,600 transfers took over 2 s. That site's Pool sent everything to its own site, so no other node
ever decided a later transfer, and the exemption never applied. When the nodes reported `stalled`, 3 s later, the transfers were too old
for it, and the budget moved 200 a second. Three changes left about 20 late, the slowest at 2.8 s:

- While the preferred site gets nothing decided, new transfers go to all sites, and resends to another one. (Without the second half, 293 were late.)
- A transfer of any age leaves a node that is not serving, once others have been productive for a timeout.
- A node that returns to `serving` is no longer suspended. After a stall, the first few nodes to answer had otherwise got all new transfers.

## Resends during a backlog

After a 15 s three-way partition of 45 validators on three cores at 1,500/s, the cores are saturated while the backlog drains. Every node then looks
stuck, and some other node has always just decided a later transfer, so the exemption fired throughout. The median is no guide, since its thinned samples
turn over too slowly. The Pool now keeps the share of answers that took over 2 s. Above a quarter, it earns no budget and blames no node.

| Pool | Resends | Transfers of the 9 s after the heal that took over 2 s | Slowest |
| --- | --- | --- | --- |
| Before | 11,040 | 1,257 | 4.3 s |
| With no resends but those for silence | 938 | 220 | 3.1 s |
| Now, three runs | 4,320; 5,775; 6,276 | 900; 4,248; 53 | 3.6 s; 6.1 s; 2.8 s |

The machine was shared, and in the first two of those runs the generator itself stalled for seconds, so they prove little. The second row shows that
the network misses the 2 s here whatever the Pool does. In the model, the resends in 4 s of a drain fell from 1,990 to under 400.

One account that floods five validators on three cores with unfunded transfers keeps everyone's latency between 1 and 2 s, below that threshold. The Pool
resent 8,378 of its 22,000 transfers, and 1,686 took over 2 s. With the threshold at 1 s, two runs had 1,552 and 1,782 resends, and 81 and 457 late transfers.
That change first broke two tests of the model: a cut-off node also answers a transfer that was resent elsewhere, and that had been counted as its own
late decision. Only the answer to a transfer's latest send counts now, as in Karn's algorithm. The flood itself still breaks the 2 s.

**The code did not get shorter.** These counts are from before the probes and the rules for sites. The files that choose nodes and resend have about as many lines as before (480 against 440), and the
Pool as a whole grew from 910 to 1,290 with discovery, load balancers and ages. Their constants went only from 18 to 17.

## CPU

    go test ./client -run '^$' -bench 'Submit/stream/nodes=(6|2000)$' -benchtime 25000x
    go test ./client -run '^$' -bench Idle -benchtime 20x

Each side is one process on three shared cores of a busy machine, and the versions alternated. The figures are µs of CPU, for three runs.
The client's include the benchmark's own pacing loop, and the servers' their signature checks and in-memory chain.

| Case | Version | Client | Servers |
| --- | --- | --- | --- |
| One transfer; 2,000 nodes, 5,000/s | Release 1 | 77, 84, 90 | 74, 125, 95 |
| | The new Pool and server, a new pair of nodes every 4 ms | 49, 48, 48 | 105, 110, 72 |
| | A new pair every 20 ms | 43, 48, 41 | 55, 60, 73 |
| One transfer; 6 nodes, 5,000/s | Release 1 | 35, 53, 36 | 37, 48, 37 |
| | New | 39, 33, 30 | 44, 35, 34 |
| One idle stream for a second | Release 1 | 92, 100, 83 | 33, 77, 32 |
| | New | 3.3, 2.9, 2.9 | 24, 6, 23 |

An idle stream now carries one probe and its answer in 20 s, and not a heartbeat each second; a change of health is pushed at once. A batch
costs its node a read, three heartbeats and an answer whatever its size, so a pair that lasts 20 ms saves about three fifths of the
packets in a large network. Fewer nodes then wait for each block, too. The price is that each node's turn comes five times less often.

With 6 nodes nothing changed beyond the noise. There a transfer costs the API about 15 µs by the profile, 5 of them for its signature,
which is about 1% of a core at 833/s. `encoding/json` takes 6 µs for each answer in the client. We left both alone. The benchmark's blocks are
500 ms apart, so its slowest transfers are at twice the median, and the new Pool resent 0.05 to 0.7% of them where release 1 resent none.

## Unconfirmed answers after a heal

Once answers stated whether they were confirmed, a stall's backlog took 1,312, 1,281 and 1,344 ms after the heal, where it had taken 612, 657 and 489 ms
(12 validators, 500 transfers/s, three sides for 7 s). The blocks that end a stall came up to 100 ms before the node's next health verdict, so their answers were unconfirmed, and the
Pool resent them a second later. A shorter delay in the Pool would have kept the resends. The node now renews its verdict before it publishes such answers: 598, 511 and 574 ms.
