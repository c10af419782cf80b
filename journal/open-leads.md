# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- By reading: at the gap limit, consecutive nonces just below a used one may proceed at one for each block.
- By reading: 32 reads of old blocks that wait for a silent archive may give 429 to reads of recent blocks.
- By reading: if acknowledgements take over 300 ms, a leaving node may copy its waiting transfers to many peers.
- Seen once: a transfer took 4.2 s when one of five nodes was killed just after another's emulated delay of 4 s was healed.
- Seen once: a node waited because it held a snapshot file from above the chain's head, and the next `add` took that node over and waited too.
- Seen once: `add` failed while one node was left on release 1, and advised stopping the whole network.
- Seen once: after a migration during which an evicted node's host was dead, `status` advised a restart for which `restart` has no flag. Only `recover --force` helped.
- Seen once: `up` was killed while it stopped an archive node to copy blocks to it. An immediate second `up` failed and left that node stopped; a later one succeeded.
