# A closed data directory stayed locked while a child process started

Found by a model that repeated a new test: once, the copy from a drained node ended after its first block. That run's error was not logged, so this cause is inferred.

**Symptom.** In a process that starts others, as an agent does, a store that had just been closed could fail to open with "in use by another process".

**Cause.** The lock was released by closing its descriptor, which a child shares between its fork and its exec.

**Fix.** Closing the lock unlocks it first.

**Cost.** One system call.

**Test.** `TestClosedLockIsFreeWhileChildProcessesStart`, which failed 5 of 5 runs before.
