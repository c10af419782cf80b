# Timed-out calls used up a client's descriptors

Found by a model that followed the other testers' leads.

**How it showed.** After 300 short calls to a host that dropped packets, all 256 descriptors were held, and a healthy node was unreachable.

**Cause.** net/http detaches a dial from its request, and the transports had no dial timeout.

**Fix.** `platform/httpclient` ends a dial with its request. `Client`, `Pool` and the tools use it.

**Attempts and limits.** A dial timeout only bounds the leak by the rate of calls.

**Cost.** A dial that outlasts its request no longer serves the next one.

**Tests.** `TestDialEndsWithItsRequest`.
