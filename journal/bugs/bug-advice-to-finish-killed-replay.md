# The advice for finishing a replay paid rows twice after a kill

Found by a model that tested the verdicts, minutes after the advice was written.

**Symptom.** docs/payments.md said to replay the rows that the results lack. After a SIGKILL, that paid 177 of 1,000 rows twice.

**Cause.** A results file is written in the order of the rows and flushed once a second, so a killed replay has sent rows that it lacks.

**Fix.** The advice is withdrawn, and the page says which repetition is safe. Limiting it to replays that ended by themselves was not enough: the same tester showed that a remaining retry or rival gets a new nonce, and is paid. `reconcile` already exits 3 for such a file.

**Cost.** None.

**Test.** None, since no program changed.
