# A drain relied on a node that another command was rolling back

Suspected by a model that read the code, and reproduced by another on real processes.

**Symptom.** In an archive outage, one of the last two holders drained while the other moved to release 2. Both commands succeeded, and the blocks were pruned.

**Cause.** A node that was reserved for a stop counted as a copy. The [fix for two rollbacks](bug-concurrent-rollbacks.md) covered only the rollback's own check.

**Fix.** A reserved node counts as a copy only if it is an archive node that keeps its data.

**Cost.** Beside a restart of the only other holder, a drain waits and a resync is refused.

**Test.** `TestNodeThatAnotherCommandIsRestartingIsNoCopy`.
