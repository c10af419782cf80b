# Client transport and failover

This entry describes release 1. [client-timeout](client-timeout.md) replaces its rules for failover and backpressure.

## Problem

Latency is measured with client failover included, so the SDK must notice a stopped node in 250 ms. One process must also send
10,000 to 30,000 transfers/s to between 1 and 2,000 nodes, and hold 1.5 million through a stall. The entry node's share counts
against a validator's CPU budget: at 40 nodes, 40 µs at the entry node is 1 µs of the roughly 12 µs for each network transfer.

## Method

    go test ./client -run '^$' -bench Submit -benchtime 50000x
    go test ./client -run '^$' -bench Stall -benchtime 1500000x

The nodes are real `api.Server`s with an in-memory backend and a block every 500 ms, all in one child process. The figures are the
whole CPU time of each process for one transfer, with signature checks by `curve25519-voi`, and every answer is checked. The machine
(32 AMD EPYC virtual cores) ran other work at a load average of 26 to 34, so the figures are noisy; compare them side by side only.

## Transport

40 nodes, 10,000 transfers/s, three runs each, one option after the other:

| Option | Client µs | Server µs | Connections |
| --- | --- | --- | --- |
| One `POST ?wait=30s` for each transfer | failed, 361, 331 | failed, 534, 495 | One for each transfer in flight. The first run hit the limit of 20,000 descriptors |
| One full-duplex NDJSON stream for each node, written at once | 104, 102, 112 | 301, 289, 300 | One for each node |

The first row does not even include its liveness probes. Two options were rejected without being built. Batched POSTs make every
answer wait for the slowest member. HTTP/2 streams solve the descriptor problem, but keep a goroutine on both sides for each
transfer, and still need probes.

## Wrong guess: that the stream was enough

The same stream cost the server 50 µs with one node at 30,000/s, and 349 to 385 µs with 2,000 nodes at 10,000/s. The code is the
same; the difference is how many transfers share a write. At 250 transfers/s for each node, every transfer has its own packet,
wake-up and single signature check. 300 µs over 40 nodes is 7.5 µs, most of the budget.

A write delay alone cannot fix that: 4 ms collects one more transfer at 40 nodes and none at 2,000. So the Pool also sends all the
transfers of one 4 ms interval to two nodes, and then moves on to the next two. There are two, so that consecutive transfers (the
sides of a double-spend) reach different validators. The two changes were measured only together. Alternating runs of 30,000
transfers at 10,000/s:

| Nodes | Option | Client µs | Server µs |
| --- | --- | --- | --- |
| 40 | Next node for each transfer, written at once | 79, 57, 68 | 252, 193, 228 |
| 40 | Two nodes for each 4 ms interval | 45, 35, 40 | 82, 60, 75 |
| 2,000 | Next node for each transfer, written at once | 248, 202, 155 | 322, 267, 234 |
| 2,000 | Two nodes for each 4 ms interval | 73, 85, 93 | 255, 97, 103 |

At 30,000/s (one run each), the client costs 17 µs with one node and 39 µs with 2,000; the servers cost 43 and 115 µs. The price is
a wait of up to 4 ms, and that a node which fails holds its transfers in bursts. Both sides still use `encoding/json`; its share
was not profiled.

## Failure detection

Polling `/readyz` every 100 ms would be up to 20,000 requests/s at 2,000 nodes. Instead a node writes a heartbeat with its health on
the stream whenever it has owed an answer for 100 ms in silence, and once a second otherwise. Answers count as heartbeats.

- **"A node that has answered since" needs a margin.** If many nodes stop at time T, their last heartbeats lie anywhere in the 100 ms
  before T, so one stopped node has often been heard later than another. A resend therefore needs a node heard in the last 150 ms.
  The first stopped node is found at T+150 ms at the earliest, so that excludes every node that stopped with it.
- **Idle nodes are probed early.** Once a heartbeat is 50 ms overdue, the Pool sends a blank line to up to 8 idle nodes, so that a
  target is known when the timeout expires.
- **The old stream stays open.** The first answer from any node counts, so a false alarm costs one duplicate and no reconnection. One
  run at 2,000 nodes, before the 4 ms interval, resent 114 of 50,000 transfers with no node stopped; the other runs resent none.
- **The client's own pauses are discounted.** If its 10 ms check runs over 100 ms late, all deadlines move by that much.

## Backpressure

Retrying each refused transfer after `Retry-After` would send the whole backlog every second. The delay therefore applies to the
node: it gets nothing for that long, then 4 transfers, doubling every 100 ms until the next refusal.

With 1,500,000 transfers outstanding on 20 stalled nodes that hold 20,000 each, the client used 20 connections, 160 bytes of heap for
each transfer and 0.12 cores, and drew 80 refusals/s in all. After the stall, all were accepted in 11.8 s. That is one run, made
before the 4 ms interval. The stall lasted about 10 s at the full backlog, not five minutes; no state of the Pool grows with time.

That ramp alone overfilled a small network again and again. [A later run](membership-runs.md) added a window after each refusal.

## Many nodes, a fifth of them stopped

With 667 nodes in a site, a node gets transfers once in 1.3 s and is mostly idle. Reading the Pool for that case found four delays.

| Delay | Change |
| --- | --- |
| A stopped idle node got new transfers until its heartbeat was overdue, for up to 1.25 s. Each lost 250 ms on top of the slower consensus. | New transfers go only to nodes heard in the last 150 ms, if those are at least 8 and an eighth. Probing each node before its turn (not built) would add packets. |
| A resend went to any site, up to 70 ms away. | It prefers the Pool's site. |
| A node that served but trailed the others kept its transfers, so the slowest node set the slowest answer. | A node below the median height of 150 ms ago is treated as failed. The maximum (not built) could mark all nodes but one. |
| A power loss closes no connection. An idle stream was replaced only 11.25 s after its last heartbeat, however soon the node was back. | 3.25 s. This follows from the timeouts; no power loss was measured. |

The changes were measured only together, with 200 validators in three emulated sites on one busy machine, `replay --from-sites`, and 40 validators paused during
each run. Old and new code alternated. At 150/s a node's turn comes as rarely as at 2,000 validators and 5,000/s.

| Rate | Code | Slowest conflict-free transfer, ms | Failovers |
| --- | --- | --- | --- |
| 150/s | Old | 1,122, 1,148, 1,132 | 33, 34, 25 |
| | New | 1,060, 962, 1,024 | 16, 17, 22 |
| 1,500/s | Old | 1,394, 1,222, 1,278, 1,568, 978 | 40 each time |
| | New, before the backlog rule below | 1,449, 1,237, 1,229, 1,340, 1,108 | 80, 48, 41, 88, 81 |

At 1,500/s every node is busy, so the first change does nothing, and the others gain nothing that shows: the slowest transfers are those of the second in which
the pause begins, and wait for consensus. We did not reproduce the 1,931 ms of [an earlier run](scale-runs.md), and its cause stays unknown. A transfer can still
be resent to a node that stops later than the first, and then loses up to 250 ms again. CPU for each transfer at 2,000 nodes and 10,000/s was 127, 115 and 121 µs
before, and 121, 120 and 101 µs after.

**The cost, after a stall.** With 5 of 9 validators paused for 5 s at 15,000/s, the slowest transfer took 7.4 to 7.7 s before (six runs) and 7.8 to 7.9 s after
(three). We guessed that nodes which trail while they execute the backlog lose it to the others, so a node that holds over 256 transfers now keeps them. That gave
7.4, 7.9 and 7.9 s, and 18,000 to 96,000 resends against 58,000 to 83,000, so it was not the cause. The rule stays as a bound on that work. The other candidate,
not tested, is that a resumed node refuses the new stream for a second while it confirms its height.

Two later changes keep a stall's backlog with its nodes: [small-machines.md](small-machines.md) has the first, and [scale-runs.md](scale-runs.md) the second. A backlog
that does move, from a silent or stalled node or after a 429, still looks new to the next node, since a submission carries no age.
