# `fault start` failed for a node whose old process was just ending

Found by a run that killed and started 540 validators on one machine.

**Symptom.** One start failed with "cannot tell whether process 9912 runs: read /proc/9912/stat: no such process".

**Cause.** A failed read counted as an exit only if a signal to that PID then found no process. Here it found one, probably a thread of a starting node, since the machine was short of PIDs.

**Fix.** ESRCH from the read itself proves that the process has ended.

**Cost.** None.

**Test.** `TestProcessThatEndsDuringItsInspectionHasExited`.
