# `run` passed a release that crashed while it drained or stopped

Found by a model that tested verdicts and reports.

**Symptom.** A draining validator died with a Go stack dump, and `run` exited 0. So it did for a release that panics in every graceful stop, or logs an error in every drain by `churn`.

**Cause.** A drain or stop event excused any exit of its node. The drain step succeeds too, once the dead node has left the roster. A start replaces `output.log`, and `churn` deletes a drained node's logs.

**Fix.** A stack dump in a node's log is a crash, whatever the events say. Before a start, the host records the previous process's dump as an error in `node.log`.
`run` reads a node's logs before `churn` deletes them. A SIGKILL leaves no dump, which the first fix missed, so a drain also logs the event `exit` for a leaver that it finds dead.

**Limit.** `run` reads up to 64 logs, those of nodes that do not serve first.

**Tests.** `TestStackDumpOfADrainingNodeIsACrash`, `TestOnlyAKillExcusesAnExitDuringADrain`, `TestCrashStaysInTheLogAfterRestarts`, `TestChurnOffersALogBeforeItDeletesTheNode`.
