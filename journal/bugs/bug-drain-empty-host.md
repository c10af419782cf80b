# A drain on a host that returned empty never ended

Found by a model that tested the operator's tools.

**Symptom.** `host remove` failed on the missing `record.json` and left the node draining. `up` no longer created it, although `status` advised that,
and every further drain failed too.

**Cause.** A drain expected each node on an answering host to start and leave by itself. A leaver that had diverged or exited failed it for the same
reason.

**Fix.** A node without files is treated like one on a silent host: the drain waits for its eviction. It does the same for a leaver that has diverged
or exited, after the usual check of its history.

**Cost.** Such a drain takes the eviction timeout. A leaver whose process cannot be launched at all, as without its release, at first still failed the drain.
Its host now records the cause, and it is evicted too (`TestLeaverThatCannotBeLaunchedIsRetired`).

**Tests.** `TestHostThatReturnedEmptyCanBeRemoved`, `TestLeaverThatHasDivergedOrExitedIsRetired` in `internal/operator/cluster`.
