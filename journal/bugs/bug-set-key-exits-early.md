# `account set-key` exited 0 while the old key still paid

Found by a model that tested the clients on real processes.

**Symptom.** After a timeout in a stall, or after Ctrl-C, it printed a warning and exited 0. A later transfer with the old key was accepted.

**Cause.** The error of the wait for the key shared a variable with that of saving the position, which is only a warning.

**Fix.** The command prints its receipt, and exits 1. Repeating it waits for the key. The same holds for `account open`.

**Cost.** None.

**Test.** `TestInterruptedKeyReplacementSucceedsOnlyWithItsKeyInForce`.
