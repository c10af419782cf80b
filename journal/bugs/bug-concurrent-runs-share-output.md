# Two runs shared one output directory and network

Found by a model that tested verdicts.

**Symptom.** Two `run` commands of one scenario that started in the same second both failed a correct release, and one report replaced the other.

**Cause.** The default `--output` has a resolution of one second, and a run checked its directories without claiming them.

**Fix.** A run locks its output and network directories. A second run exits 2 and names the flag to change.

**Cost.** Parallel runs of one scenario need an `--output` each.

**Tests.** `TestConcurrentRunCannotShareADirectory` in `internal/verify/scenario`.
