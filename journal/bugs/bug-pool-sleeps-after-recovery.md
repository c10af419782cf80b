# The Pool slept for up to 2 s after a recovery

Found by a model that traced seed 1366 of the [system test](../system-test.md).

**Symptom.** Nodes served again, and the Pool connected 1.9 s later.

**Cause.** It obeyed the `Retry-After` of a 503, learned of the replaced chain, and then waited for its backoff, although transfers waited and no node was working.

**Fix.** In that state up to 8 endpoints end their delay every 250 ms, in turn. The delay after a 429 always applies.

**Cost.** Up to 32 further connection attempts a second for each Pool during an outage.

**Tests.** `TestPoolConnectsTwiceWithinASecondOfARecovery` and `TestPoolBoundsItsConnectionsDuringAnOutage`.
