# A latency limit passed for steps without load

Suspected by a model that tested the verdicts, and reproduced by the model that fixed it.

**Symptom.** A trace of 1 s ended before three of five nodes were paused for 3 s. `max: 2s` passed with 155 ms, and `run` exited 0.

**Cause.** One measured transfer anywhere in a phase was enough evidence.

**Fix.** A latency limit that is met lacks evidence if it spans a step, other than a wait, that outlasts the trace or falls between its rows. The check names that step.

**Cost.** Such a scenario exits 3 until its trace is longer.

**Test.** `TestLatencyLimitNeedsLoadThroughoutEachStep`.
