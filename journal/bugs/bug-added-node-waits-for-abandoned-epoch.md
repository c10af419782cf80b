# No added node joined after a restore to before a recovery

Found by a model that tested recent fixes.

**Symptom.** All hosts were restored, but not the operator's directory. The network served, and `add` timed out.

**Cause.** [Each created node recorded the announced epoch](bug-node-created-after-recovery.md), which a restore does not lower.

**Fix.** Only nodes that are created again get the record, since no backup holds a key of a new name.

**Cost.** A new name learns the epoch only from its peers.

**Test.** `TestAddedNodeDoesNotWaitForAnAbandonedEpoch`.
