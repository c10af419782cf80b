# `reconcile` passed an interrupted replay of release 2

Found by the model that fixed [this case for new files](bug-reconcile-interrupted.md).

**Symptom.** A results file of release 2 with two of its trace's three rows reconciled without missing evidence.

**Cause.** The file has no row count, and does not name its trace. It equals the complete file of a shorter trace or `--duration`, so no check of the file alone can tell.

**Fix.** Such a file is missing evidence, unless `--trace` names its trace. The file must then have each of the trace's rows once, with the same accounts and amount, and otherwise only injected rivals.

**Rejected.** A gap in `row` proves nothing, since injected double-spends are numbered after the trace's last row. Exit status 3 for every such file would also refuse the complete ones.
The event log names the replayed trace, but that path may hold another file by now. `--balances` may list only some accounts.

**Cost.** A script that reconciles an old file needs `--trace`. A concatenation of old files must be passed as its parts.

**Tests.** `internal/load/replay/release2_results_test.go`.
