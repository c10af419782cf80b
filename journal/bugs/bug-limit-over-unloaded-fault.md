# `run` passed a latency limit over a fault without load

Found by a model that tested the verdicts on real processes.

**Symptom.** `max: 2s` passed although the quorum was paused for 4 s between two rows of the trace. That took `pause`, `wait` and `resume`; one step with `for` gave exit status 3.

**Cause.** Only steps that change the network needed load, and those two were short.

**Fix.** The waits after a step need a row too, if the event log shows a fault in force halfway through them.

**Cost.** Such a scenario exits 3 instead of 0. A fault that a `command` step causes without `snownet` is not in the log.

**Tests.** `TestLatencyLimitNeedsLoadWhileAFaultOutlastsItsStep`, `TestWaitsNeedARowOnlyWhileAFaultLasts`.
