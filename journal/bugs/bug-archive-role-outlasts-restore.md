# `status` listed an archive node that pruned

Found by the [system test](../system-test.md).

**Symptom.** The hosts were restored from images that preceded a promotion, but the operator's directory was not. `status` listed the node as an archive node, although it had no such role.

**Cause.** A role in `network.json` was never compared with the node's own report.

**Fix.** That role counts only while the node gives no report. The host's record and the chain's archive set still count.

**Test.** `TestStatusListsNoArchiveRoleThatOnlyTheDirectoryHas`.
