# Neither `add` nor `drain` worked once all nodes were draining

Found by the [system test](../system-test.md), in seed 21 with `-actions remove-host -episodes 2`.

**Symptom.** Three overlapping host removals left two serving nodes, which both waited to leave. `drain` said to add nodes first, and `add` found no running node.

**Cause.** `add` took only active nodes as contacts.

**Fix.** If no active node runs, it takes the draining ones.

**Cost.** None.

**Test.** `TestAddJoinsNodesThatAllWaitForASuccessor`.
