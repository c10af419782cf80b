# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- By reading: if a recovery dropped a drained node's highest block in a missing range, `up` does not copy its lower blocks either.
- By reading: `up` and `recover` skip the copy from a drained node, without a warning, if the archive node starts to serve over 3 s after 98% of the nodes. The next `up` makes it.
- By reading: a mount point without its disk still looks emptied for a node that was started by hand, or not yet by this release's host.
- Seen once: `up` failed with "the process is gone" just after an `up` that was killed while it stopped the archive node.
- Seen once: an `up` that `down` had canceled went on copying to the archive node's disk for 14 s. It started no node.
