# No command could give up an unlisted evicted node

Found by a model that tested the fixes of the operator's tools.

**Symptom.** A host with the archive node and another node died, and a directory that was attached afterwards removed it. The next archive node waited for the other node for ever, so look-ups got 503. `drain` did not know the name.

**Cause.** [The earlier fix](bug-archive-never-retired.md) covered only archive nodes. No status field listed the evicted nodes.

**Fix.** Nodes report `evicted_nodes`. `host remove` and `drain` retire the unlisted ones among them.

**Cost.** That optional status field.

**Test.** `TestUnlistedEvictedNodeCanBeGivenUp`.
