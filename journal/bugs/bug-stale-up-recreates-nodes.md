# A stale `up` created removed nodes again

Found by a model that tested release 4 on real processes.

**Symptom.** After one operator's `host remove`, another's `up` installed the network on that host, and its nodes rejoined under their names.

**Cause.** A deleted node looked like a lost one. The same held for the nodes that a churn had deleted, and for drained nodes on a reinstalled host.

**Fix.** The [registry](../host-registry.md) has the removed hosts, and the drained and deleted names. A restore enters the names of its backup. Each drain makes one more round of calls.

**Test.** `TestCommandsAccountForTheWholeNetwork`.
