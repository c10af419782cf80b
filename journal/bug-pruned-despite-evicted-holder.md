# `pruned` is answered for blocks that an evicted node holds

A model that tested the core under faults saw it on real processes.

**Symptom.** In a network without archive nodes, the only holder of some blocks is paused, cut off or restarting. Look-ups get 503 while it is a member, and `pruned` once it is evicted. They succeed again after its return.

**Cause.** A look-up waits for silent members and archive nodes. `applyEvictionChange` records an evicted node as a possible holder only if an archive node is registered.

**Fix.** None was tried. Waiting for evicted nodes needs a rule for when to stop, or one node that never returns would turn `pruned` into a permanent 503.

**Test.** The expected failure `TestHistoryIsNotPrunedWhileAnEvictedNodeHoldsIt`, for the known issue `pruned-despite-evicted-holder`.
