# `down` did not cancel an `up` that was checking hosts

Found by a model that tested the operator's tools.

**Symptom.** `up --hosts` waited for a silent host. A `down` in that time exited 0, and the `up` then started every node.

**Cause.** `up` registered as a command only after it had prepared the hosts.

**Fix.** It registers at its start, or as soon as it has written a new network's state.

**Cost.** `down` waits up to 5 s for such an `up`.

**Tests.** `TestDownCancelsAnUpThatIsCheckingHosts` in `internal/operator/cluster`.
