# `run` passed a release that crashed while it drained

Found by a model that tested verdicts and reports.

**Symptom.** A draining validator died with a Go stack dump, and `run` exited 0.

**Cause.** A drain or stop event excused any exit of its node. The drain step succeeds too, once the dead node has left the roster.

**Fix.** A stack dump in a node's log is a crash, whatever the events say.

**Limit.** `run` reads up to 64 logs, those of nodes that do not serve first. A SIGKILL leaves no dump.

**Test.** `TestStackDumpOfADrainingNodeIsACrash`.
