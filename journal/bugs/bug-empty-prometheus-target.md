# Prometheus gets an empty target after `attach`

A model that tested the operator's tools saw it.

**Symptom.** A host is reinstalled, and its node's data is put back. After `attach` in a new directory, that node's Prometheus target is `""` until `up`.

**Cause.** `addUnrecordedNodes` lists the node as active without an `APIURL`, and `ListPrometheusTargets` filters only by state.

**Fix.** It omits nodes without an address, as `ListNodes` does.

**Cost.** None.

**Test.** `TestPrometheusTargetsHaveAddressesAfterAttachListsARestoredNode`.
