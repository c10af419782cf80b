# `pruned` was answered for blocks that an evicted node holds

A model that tested the core under faults saw it on real processes.

**Symptom.** In a network without archive nodes, the only holder of some blocks was paused, cut off or restarting. Look-ups got 503 while it was a member, and `pruned` once it was evicted. An archive node that was added then reported those blocks as lost.

**Cause.** A look-up waited for silent members and archive nodes. `applyEvictionChange` recorded an evicted node as a possible holder only if an archive node was registered.

**Fix.** Nodes record every eviction. A look-up at or below its height gets 503 until the node joins, drains or is given up, as in a network with archive nodes. The error names the node and the command.

**Rejected.** An expiry only delays the wrong answer. The evicted node's stored ranges would narrow the 503, but no peer has a current copy of them.

**Cost.** Without an archive node, one dead node turns `pruned` into 503 until the operator drains it, also for blocks that it had pruned itself. A look-up by nonce has no height, so each one of a pruned transfer is affected. An eviction that only nodes of release 2 executed is still not recorded.

**Tests.** `TestHistoryIsNotPrunedWhileAnEvictedNodeHoldsIt`, `TestHistoryIsPrunedOnceAnEvictionIsRetired`. `open_history.py --case evicted-holder` got 410 before the fix, and gets 503 until the drain.
