# The system test expected a drained node's unused copy to run

Found by the [system test](../system-test.md), in seed 50859.

**Symptom.** "n0 does not run" after eight rounds of remedies, on a healthy network from which n0 had drained.

**Cause.** An interrupted `up` had created n0 again on a spare disk, and the original then returned on another host. `host remove` drained and deleted the original.
The test knew a drain only from that directory, so it took the unused copy for a node.

**Fix.** Before the removal, the test records each instance on the spare host whose node runs on the other one, and no longer expects it to run.

**Test.** The seed failed in both runs before, and passed in both after.
