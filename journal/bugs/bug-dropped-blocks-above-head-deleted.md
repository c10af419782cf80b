# `host remove` deleted dropped blocks while the new chain was shorter

Found by a model that tested the operator's tools, on real processes.

**Symptom.** A drained node's host was silent during `recover`. An unforced `host remove` then deleted the only copy of the dropped blocks. Once the new chain had passed their height, it was refused.

**Cause.** With no block to compare, the decision went to the agent, which counts every height above a serving node's head as held.

**Fix.** A drained node whose last block is above every serving node's head is not deleted. The check is repeated after 2 s, since a node that has just drained may be slightly ahead.

**Cost.** Those 2 s.

**Test.** `TestDrainedChainAboveTheHeadIsNotDeleted`.
