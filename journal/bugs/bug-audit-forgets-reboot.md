# A restart hid an earlier reboot from `audit`

Found by a model that tested the verdicts on real processes.

**Symptom.** A host with two of four nodes rebooted under load, and its agent started them again. After `restart --all`, or `down` and `up`, the audit reported about 230 violations of P3. The same followed a SIGSTOP.

**Cause.** Only the running process reports its start and its last suspension, and the command replaced that process.

**Fix.** A stop, kill, wipe or drain probes its nodes first. Its event keeps those times, and names the processes that did not answer. The audit treats both as if it had probed then.

**Cost.** One status request and about 90 bytes of log for each node. A hung node delays the action by 1 s.
A node that a command has paused cannot answer, so a stop during that pause still loses its times.

**Tests.** `TestStopKeepsTheOutagesThatTheProcessReported`, `TestStopOfASilentNodeKeepsItsOutageUnlessACommandPausedIt`, `TestDownLogsWhichNodesHadAlreadyExited`.
