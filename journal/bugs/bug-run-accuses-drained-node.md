# `run` reported a crash for a node that was stopped and then drained

Found by a model that tested the verdicts and clients.

**Symptom.** After `stop`, `kill` or `wipe` and then `drain`, the run failed with "exited by itself".

**Cause.** A drain starts a stopped node without a `start` event, so the node had logged one start too many.

**Fix.** The first drain after such an event counts as a start. It has no cost.

**Test.** `TestDrainExplainsOneStartOfAStoppedNode`.
