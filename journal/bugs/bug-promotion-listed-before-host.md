# An interrupted promotion listed an archive node that pruned

Suspected by a model that tested the operator's tools. It was reproduced in a package test only.

**Symptom.** If the successor's host failed during a drain, the directory showed that node as an archive node although it never got the role. `recover` and the check of a rollback rely on that list.

**Cause.** `network.json` was written before the host was told.

**Fix.** The host comes first. Commands also read the role from the host, so an interruption between the two steps does no harm.

**Test.** `TestFailedPromotionListsNoArchiveNode`.
