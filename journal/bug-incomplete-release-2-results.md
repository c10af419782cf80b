# `reconcile` passes an interrupted replay of release 2 (open)

Found by the model that fixed [this case for new files](bug-reconcile-interrupted.md).

**Symptom.** A results file of release 2 with two of its trace's three rows reconciles without missing evidence.

**Cause.** The file has no row count, and does not name its trace. It equals the complete file of a shorter trace or `--duration`, so no check of the file alone can tell.

**Rejected.** A gap in `row` proves nothing, since injected double-spends are numbered after the trace's last row. Exit status 3 for every such file would also refuse the complete ones.
Compare the file's rows with the trace's, or pass the closing balances with `--balances`.

**Test.** `TestReconcileDetectsAnInterruptedReplayOfRelease2`, an expected failure.
