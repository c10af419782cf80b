# Failure detection

**Problem.** A paused proposer and 400 paused voters must be routed around well inside 2 s, with no extra packets, and an idle network must not raise false alarms.

**Choice.** Heartbeat counters ride on the polls ([docs/membership.md](../docs/membership.md)).

| Counter | Slots in a packet | Outcome |
| --- | --- | --- |
| 4 bits | All 2,000 | Rejected on paper: it wraps in 0.8 s. |
| 7 bits and a "live" bit | 1,000 | Rejected on paper. After a partition or a pause, stale values look newer than true ones in a quarter of cases, and can keep each other alive or make a healthy node look silent for 1.6 s. Each patch needed another. |
| **16 bits** | 500 to 650 | Chosen. It wraps in 54 minutes, merging is a maximum, and a restarted node learns its own counter like any other. |

**The timeout counts queries as well as time.** An idle network gossips at an eighth of the rate, so a fixed 350 ms would suspect everyone, and a fixed 2 s would
break the promise. Counting received packets would leave an isolated node trusting everyone, so it counts its own closed queries.

## Measurements

`go test ./internal/sim -run Detection -v -detection-nodes N`: the time until 90% of the running nodes suspect all of a paused fifth, at 1% loss. No run had a false suspect.

| Version | 1,000 validators | 2,000 validators |
| --- | --- | --- |
| Bursts of polls | 900 ms | 1,100 ms, missing the 700 ms target |
| An even pace once a round misses a seventh of its answers | 650 ms | 650 ms |

We had expected bursts to add 150 ms. They added more, for two reasons. Gossip moves only two or three hops in each burst, so a paused node's last counter keeps
arriving, and restarting timers, for several bursts. And the first suspicions make bursts larger, which lengthened the timeout for the rest.

A shorter timeout while rounds go unanswered later cut the 650 ms to about 530 ([failover.md](failover.md)).

## The rules in detail, at `f21ef4da`

### Liveness

Each validator advances a 13-bit heartbeat counter every 50 ms, beside its machine's load and a flag for its link, and fills every query and answer with a segment of its table of
counters. A peer is suspected when its counter has stood still for 350 ms while enough of the node's queries closed to expect news, or for 2 s
in any case.
A node that is catching up, lacks an accepted block, is stopping, or has waited over a second for its disk keeps its counter still.
So does one that was paused for over 600 ms, until a peer answers a new query, and one that has had no answer for 1.2 s.

Suspects are left out of samples, relay trees, collectors and proposer ranks. A node probes one random suspect up to four times a
second. A node without a quorum of live peers reports `stalled` and polls everyone.

A node whose every answer takes over 150 ms, also from its own site, or that loses a quarter of its queries for a second, calls its link **degraded**, unless its own core is saturated. Its peers then leave it out like a suspect,
but still relay blocks to it and do not evict it. They ignore the flags while over 30% of the live members set them, or while a quorum needs those members.
