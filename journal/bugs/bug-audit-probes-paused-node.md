# `audit --follow` sent every attempt of a probe to a paused node

Found by a model that ran the acceptance tests on real processes.

**Symptom.** Three of six nodes were paused, and two of them resumed. The chain continued within 0.5 s, but the audit failed P3 for its own probes.

**Cause.** A probe chose all 16 targets at its first send, among the nodes whose last status was `serving`. The others had reported the stall, so only the paused node was left.

**Fix.** Each attempt chooses its own target, and prefers a node that the probe has not tried. Nodes that last reported `stalled` or `lagging` are candidates too.

**Cost.** None.

**Test.** `TestProbeLeavesTheOnlyNodeWhoseLastStatusWasServing`.
