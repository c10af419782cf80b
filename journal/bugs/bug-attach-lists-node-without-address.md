# `transfer` and `replay` failed after `attach`

Found by a model that tested recent fixes.

**Symptom.** Both failed on an empty URL, although four of five nodes served.

**Cause.** `attach` [lists the node of a restored data directory](bug-attach-forgets-restored-nodes.md), which has no address until `up` creates it.

**Fix.** Clients and `audit` get no node without an address.

**Cost.** None.

**Test.** `TestAttachListsRestoredNodesAndRecoveryRefusesUnlistedOnes`.
