# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- By reading: a `replay` outlasts a `down --delete` from another operator's directory, as it does a plain `down`, because its own directory keeps the genesis.
- Seen in each run, and not investigated: a burst of 4,500 connections that ask for the status, or that queue for a slot, delays a node's next connection's status request by about 3 s. [The measurement](bug-unsent-request-bodies.md) had no transfers.
- `computeMemoryLimit` allows a fixed 16 MiB for goroutine stacks. [160 concurrent batches of repeats](bug-lookup-waiters-poll-for-evictions.md) take four to six times the CPU time of 80, probably in garbage collection. Counting the stacks is untried.
- By reading: a machine image from release 2, with a current data disk, skips the guard against pruning. So does data that is put back after `up` has created an empty node on release 2.
- By reading: `drain` drops the pending transfers of a node that has both a full or hung disk and a cut link, unless `fault partition` made the cut.
- By reading: catch-up, snapshots and backfill omit the archive nodes beside two slow holders, and a peer that stops just before a snapshot download costs 2 s or more.
- Seen: some of 32 concurrent streams of old blocks ended with 503 on a healthy network.
