# A pause hid an earlier reboot from `audit`

Left open by [the fix for restarts](bug-audit-forgets-reboot.md), and reproduced by a model on real processes.

**Symptom.** A host with two of four nodes rebooted under load. After `fault pause` of those nodes, `down` and `up`, the audit reported 226 violations of P3.

**Cause.** A stop logs the start time that the process reports, and a paused process reports nothing.

**Fix.** A pause logs it too, and the audit uses that record while the node stays paused. The same case now leaves P3 unchecked.

**Cost.** One status call to each host before a pause.

**Tests.** `TestStopOfAPausedNodeKeepsTheOutagesThatThePauseLogged`, `TestPauseLogsTheProcessOfItsNode`.
