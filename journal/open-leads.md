# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- `computeMemoryLimit` allows a fixed 16 MiB for goroutine stacks. [160 concurrent batches of repeats](bugs/bug-lookup-waiters-poll-for-evictions.md) take four to six times the CPU time of 80, probably in garbage collection. It also slows [a burst of connections](bugs/bug-unsent-request-bodies.md). Counting the stacks is untried.
- By reading: catch-up, snapshots and backfill omit the archive nodes beside two slow holders, and a peer that stops just before a snapshot download costs 2 s or more.
- By reading: a block read whose client has left [keeps retrying](bugs/bug-concurrent-streams-exceed-holder-limit.md) a busy holder for up to 25 s, and may delay other reads.
- Seen once at `9ce15264`: `TestDrainToOneValidatorEndsIfALeaverHasAFullDisk` reached its 10 s timeout. The leaver held 11 pending transfers, for which a drain waits 20 s.
- Seen once at `9ce15264`: seed 465 of the system test left a transfer unanswered for over 2 s. It is not diagnosed.
- By reading: `account open`, repeated during a replay from the same sender, may open two accounts.
