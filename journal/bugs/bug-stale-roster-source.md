# The tools took the roster and the height from a stalled or diverged node

Found by two models, which tested the operator's tools and `recover`.

**Symptom.** With n0 partitioned, `status` omitted a validator that had joined since, and the `drain` of one that had left timed out. After a
recovery, a diverged node with a longer, dropped chain supplied the height and the roster size, and a safe `restart` was refused.

**Cause.** The roster came from the first node that was serving or stalled, and the height from the highest node of any health.

**Fix.** The roster comes from a serving node outside any partition, and otherwise from the most advanced node. A command that does not probe
all nodes probes its sources. The height comes from the nodes that follow a quorum, if there are any, and from a diverged node only if no other answers.

**Cost.** One more status request for commands such as `fault`, and up to 35 if no early source serves.

**Test.** `TestRosterAndHeightComeFromAServingNode` in `internal/operator/cluster`.
