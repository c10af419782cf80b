# Runs on the full network

The full network is 496 one-core virtual machines with 2,000 validators, in three sites with round trips of 30, 50 and 70 ms. Each site has a four-core load generator.
Latencies are p50/p99/slowest in ms. Every run has a new seed, 1,000,000 accounts, Zipf senders and 3% double-spends, unless it says otherwise.

## First round

**Question.** The [small network](small-network-runs.md) carries 30,000/s, but its relay trees are one level shallower, and it has a third of the peers, collectors and slow machines. One machine
cannot run 2,000 validators without saturating. Does 30,000/s hold at full size for 3 minutes, across snapshots and pruning? If not, which stage or machine sets the pace? And which stages of a join and of a
rolling restart grow with the roster? The targets name this size, and each answer decides what to optimize next.
