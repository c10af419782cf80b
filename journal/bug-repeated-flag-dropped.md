# `audit --results A --results B` ignored A

Found by a model that tested the verdicts on real processes.

**Symptom.** The audit passed, although it failed A alone. `reconcile` takes one `--results` for each file, so the spelling is natural.

**Cause.** A flag that is no list keeps its last value. That held for every such flag of every command, such as `reconcile --balances` and `fault pause --site`.

**Fix.** Every command refuses two different values for such a flag, with exit status 2.

**Cost.** A wrapper script can no longer override a flag by appending it.

**Test.** `TestSecondValueOfASingleValuedFlagIsRefused`.
