# Restored data of a drained or draining node was ignored

Found by a model that tested recent fixes.

**Symptom.** `recover` dropped accepted transfers that only the restored directory of a drained node held. If the only archive node's host was reinstalled during its drain, `up` did not create the node on its restored directory, and `drain` refused.

**Cause.** Only active nodes were created again.

**Fix.** `up` and `recover` create a draining node whose host reports a restored directory, and `recover` also a drained one. Both keep their state, and the host marks the drained one, so it never starts.

**Cost.** `recover` makes one more call to each host that lacks a drained node, and `up` to each that lacks a draining one.

**Test.** `TestRestoredLeaversAreCreatedAndKeepTheirState`.
