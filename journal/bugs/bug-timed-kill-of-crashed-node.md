# A timed kill left a crashed node stopped

Found by the [system test](../system-test.md).

**Symptom.** `fault kill --for` selected a node that had just exited. The command reported that another command's fault continued, and exited 0. The agent never started the node again.

**Cause.** Every stopped node counted as having a permanent fault.

**Fix.** A node that has crashed or failed to start has none, so the end of the fault starts it.

**Test.** `TestTimedKillStartsANodeThatHadCrashed`.
