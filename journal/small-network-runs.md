# Runs on the small network

The small network is 150 one-core virtual machines with 600 validators, in three sites with round trips of 30, 50 and 70 ms. Each site has a four-core load generator.
Latencies are p50/p99/slowest in ms. Every run has a new seed, 1,000,000 accounts, Zipf senders and 3% double-spends.

## First round

**Question.** One machine shows CPU costs, but with at most 100 validators it runs neither the relay's trees between machines, nor staggered sampled rounds, nor collectors at their real load, and
it has no hypervisor or tunnel on each core. With those, what rate do large blocks, verdicts and chunks carry, which machine sets the pace above it, and what does release 3 carry on the same machines?
150 machines are the fewest with four validators each and sampled evidence, with room for a tenth to fail.
