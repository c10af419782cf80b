# `audit` passed a killed load of under one row a second

A model that tested the tools saw it once, and another reproduced it on real processes in three of three runs.

**Symptom.** After SIGKILL of `replay --rate 0.7`, the audit passed. A row that was in flight, and may have been late, was not in the file.

**Cause.** A line records [the rows planned so far](bug-audit-passes-killed-load.md). Rows are planned a second ahead, so at this rate each was written before the next was planned, and the file always looked complete.

**Fix.** A generated load withholds its last planned row until it plans another or ends. Adding 1 to the count instead would fail Ctrl-C, which may have no line left to write.

**Cost.** The file of a killed load lacks at most one more answer.

**Test.** `TestFileOfASlowLoadIsIncompleteUntilTheRunEnds`.
