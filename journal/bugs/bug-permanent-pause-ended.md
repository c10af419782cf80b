# The end of a timed kill ended a permanent pause

Found by a model that tested the operator's tools.

**Symptom.** After `fault kill --for` and a `fault pause` without `--for`, in either order, the node served again.

**Cause.** The mark of a permanent fault passed only between commands of one kind. A timed wipe ended a permanent kill too.

**Fix.** Timed kills, stops and wipes carry the marks of both kinds, and pause the node again after they start it. `fault resume` during the kill
removes the mark.

**Cost.** None.

**Tests.** `TestPermanentFaultOutlastsATimedOneOfAnotherKind` in `internal/operator/cluster`.
