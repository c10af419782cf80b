# A stop of a dead node hid its crash from `audit`

Found by a model that tested the verdicts on real processes.

**Symptom.** Two of four nodes crashed, so transfers stayed pending. After `down` and `up`, or a `restart`, the audit reported over 300 violations of P3.

**Cause.** It inferred a crash from two starts without a stop between them. Those commands log a stop also for a process that is gone.

**Fix.** A stop, kill, wipe or drain asks the hosts first, and its event lists the nodes that had no process. Those may have been down since their start.
A node that its agent had already restarted needed [another fix](bug-audit-forgets-reboot.md).

**Cost.** One more call to each host for these actions. It probes no node, and a silent host delays it by 1.7 s.

**Tests.** `TestStopOfADeadNodeKeepsItsOutage`, `TestDownLogsWhichNodesHadAlreadyExited`.
