# A look-up passed on the answer of a peer on another chain

Suspected, from reading, by the model that fixed [unverified look-ups](bug-unverified-lookup.md). Another model reproduced it in a package test, and not on real processes.

**Symptom.** A node that had pruned a block gave clients the transfer and the block that a forked peer had at that height.

**Cause.** Only the epoch was compared. That excludes a chain that a recovery dropped, but not a fork within one epoch, as after a restore of many disks, until the peer has found that it diverged.

**Fix.** Before it uses a peer's block, a node compares the highest block that both store, which must not be below the requested one. The result is cached for each peer.

**Rejected.** Linking the block itself would download every header up to the node's own history, and is impossible across a gap. So the check relies on a peer's stored ranges being of one chain.

**Cost.** Two more calls in the first look-up at a peer. A peer that is further behind than the asker's history reaches answers no look-up until it has caught up, so the client gets 503.

**Test.** `TestLookupsIgnoreAPeerOnAForkOfTheSameEpoch`.
