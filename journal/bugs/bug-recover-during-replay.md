# A `recover` during a `replay` escaped `audit`, and blocked reads

Found by a model that tested the verdicts on real processes.

**Symptom.** A recovery dropped about 440 blocks that a running replay had answers from, and a plain `audit` exited 0. If a `balance` ran before and after it, the next one failed on a healthy network.

**Cause.** `replay` recorded its answered height only at its end. It then stored a height of the old epoch in a record that had moved to the new one, and reads waited for that height.

**Fix.** `replay` records the height every second, beside its schedule. A command that finds a newer epoch in the record than at its first read records at most the height of a serving node.

**Cost.** One small synced write a second during a replay. The last second's answers may be missing from the count, which is a lower bound.

**Tests.** `TestRunRecordsItsAnsweredHeightBeforeItEnds`, `TestCommandThatSpansARecoveryRecordsNoDroppedHeight`.
