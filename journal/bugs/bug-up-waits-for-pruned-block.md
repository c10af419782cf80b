# `up` waited for a block that release 2 had pruned meanwhile

Found by a model that tested the operator's tools, on real processes.

**Symptom.** Before it copied a drained node's blocks, `up` waited three minutes for a backfill, while those blocks were answered `pruned`.

**Cause.** It chose the awaited height once.

**Fix.** Each poll computes that height again, and the wait also ends if the archive node reports it as lost.

**Test.** `TestUpDoesNotWaitForABlockThatWasPrunedMeanwhile`.
