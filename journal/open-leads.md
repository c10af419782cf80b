# Suspected bugs that nobody has reproduced

There are none at present. The [README](../README.md#known-issues) lists the confirmed bugs.
- Seen once: a node waited because it held a snapshot file from above the chain's head, and the next `add` took that node over and waited too.
- Seen once: `add` failed while one node was left on release 1, and advised stopping the whole network.
- Seen once: after a migration during which an evicted node's host was dead, `status` advised a restart for which `restart` has no flag. Only `recover --force` helped.
- Seen once: `up` was killed while it stopped an archive node to copy blocks to it. An immediate second `up` failed and left that node stopped; a later one succeeded.
