# `audit` passed the results of a killed generated load

A model that reviewed the tools suspected it from the code, and another reproduced it on real processes.

**Symptom.** After SIGKILL the file had 266 of about 370 planned rows, and the audit passed. The missing rows are the ones that may have been late.

**Cause.** [Only a trace](bug-audit-passes-cut-results.md) recorded `scheduled_rows`.

**Fix.** Each line of a generated load records the number of rows planned so far, and the audit demands the greatest. Ctrl-C writes every planned row, so it still passes.

**Cost.** About 10 bytes a line. An audit that reads the file of a running load exits 3. A kill still went unnoticed [below one row a second](bug-audit-passes-killed-slow-load.md).

**Test.** `TestGeneratedLoadRecordsTheRowsPlannedSoFar` and `TestGeneratedLoadNeedsItsGreatestScheduledRowCount`.
