# `status` reported a crash during a stop or a deletion

A model that tested the core saw it once.

**Symptom.** For 30 ms, `status` said "the process is gone" of a node that had drained. Polling during `churn` gave that text five times for graceful stops, and never in seven drains.

**Cause.** A status takes no lock. A stop is recorded after the exit, and the deletion of a drained node removes the file `drained` while a status may have read the record. The second is the only path that we found to the tester's case.

**Fix.** Before it reports such an exit, the host waits up to 300 ms for the node's lock, and reads the record again.

**Cost.** That wait, only while an action runs on an exited node.

**Test.** `TestNodeThatIsDeletedDuringAStatusIsNotReportedAsCrashed`.
