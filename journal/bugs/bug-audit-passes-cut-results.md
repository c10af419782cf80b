# `audit` passed the results of a killed replay

A model that tested the clients and verdicts suspected it from the code, and another reproduced it on real processes.

**Symptom.** A trace's replay was killed while transfers were late. Its results file had 256 of 900 rows, and `audit --results` passed.

**Cause.** The audit ignored the column `scheduled_rows`.

**Fix.** Missing rows are missing evidence, as in `reconcile`.

**Cost.** Exit status 3 also after Ctrl-C, which the file does not tell from a kill. A generated load records no row count, so the missing rows of a killed one still go unnoticed.

**Test.** `TestResultsThatLackScheduledRowsAreIncomplete`.
