# An interrupted `backup` exited with status 2

Found by a model that tested the operator's commands.

**Symptom and cause.** Every failure to open the location counted as bad usage, also a signal or `--timeout`.

**Fix.** Those exit with status 1, for `restore` too.

**Test.** `TestInterruptedOpeningOfABackupIsNoUsageError`.
