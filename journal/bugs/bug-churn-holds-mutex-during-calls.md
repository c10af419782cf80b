# `churn` held its mutex while it called hosts

Found by the [system test](../system-test.md), in one run of seed 741323: "the virtual clock stands still".

`beginTurn` held the report's mutex while it withdrew an orphaned announcement from the hosts. A finished turn waited for that mutex. On real machines that only delays the turn's report. Under `synctest` a goroutine that waits for a mutex stops the clock, so the call never ended.

`beginTurn` now takes the mutex only to count a skipped turn. Its other fields belong to the goroutine that begins turns.

No test forces that interleaving. The system test's `churn` action meets it at random.
