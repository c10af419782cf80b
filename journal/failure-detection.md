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
