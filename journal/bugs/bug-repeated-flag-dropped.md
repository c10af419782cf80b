# `audit --results A --results B` ignored A

Found by a model that tested the verdicts on real processes.

**Symptom.** The audit passed, although it failed A alone. `reconcile` takes one `--results` for each file, so the spelling is natural.

**Cause.** A flag that is no list keeps its last value. That held for every such flag of every command, such as `reconcile --balances` and `fault pause --site`.

**Fix.** Two different values for a flag that names a data file, or that selects nodes, rows or accounts, are refused with exit status 2.

The first version refused them for every flag. That broke overriding a setting by appending it, which release 2 allowed and an end-to-end test does. The second version left out `--client-accounts`, which another model found.

**Cost.** A wrapper script cannot override those nine flags by appending them.

**Test.** `TestSecondValueOfAFileOrSelectorFlagIsRefused`.
