# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- By reading: a `replay` outlasts a `down --delete` from another operator's directory, as it does a plain `down`, because its own directory keeps the genesis.
- Seen in each run, and not investigated: a burst of 4,500 connections that ask for the status, or that queue for a slot, delays a node's next connection's status request by about 3 s. [The measurement](bug-unsent-request-bodies.md) had no transfers.
- `computeMemoryLimit` allows a fixed 16 MiB for goroutine stacks. [160 concurrent batches of repeats](bug-lookup-waiters-poll-for-evictions.md) take four to six times the CPU time of 80, probably in garbage collection. Counting the stacks is untried.
- By reading: after a whole network was restored from a backup, `up` may fill a lost range with the abandoned blocks of a drained node. `listUnlinkedHeights` assumes [one chain in each epoch](bug-recover-merges-abandoned-chain.md), and the times of those blocks fit either chain.
- By reading: a machine image from before the upgrade, with a current data disk, makes its agent start release 1 on that data.
