# A long `run` accused restarted nodes of crashing

Found by a model that tested verdicts and reports.

**Symptom.** Once the event log had dropped a segment, after about 14 hours of churn, every node that a command had restarted before that had "exited by itself".

**Cause.** `run` read the log only at its end. So did `audit --follow`, which then knew none of the early faults.

**Fix.** Both read it as they go, and keep the events.

**Cost.** Their memory grows with the number of events.

**Test.** `TestFollowerKeepsTheEventsOfDeletedSegments`.
