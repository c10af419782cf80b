# An overlapping step hid a fault without load from `run`

Found by a model that tested the verdicts on real processes.

**Symptom.** `max: 2s` passed over a 4 s loss of the quorum without any row, if a `command` step ran at the same time.

**Cause.** [The earlier fix](bug-limit-over-unloaded-fault.md) looked for waits and gaps after a step. An overlapping step leaves no gap, or comes between the step and its wait.

**Fix.** The faults' spans come from the event log alone. Each change of the faults begins a span, and adjacent spans without a row must last less than 0.5 s together.

**Cost.** One more pass over a trace's results. A sparse trace beside `churn` now gives exit status 3. A fault that a `command` step causes without `snownet` is still not in the log.

**Test.** `TestOverlappingStepDoesNotHideAnUnloadedFault`.
