# A drain counted an archive node that another directory had drained

Found by the [system test](../system-test.md), in seed 40194.

**Symptom.** The drain of an archive node promoted no successor, and left two of three archive nodes.

**Cause.** Another operator had drained a fourth one. Only its host knew that, and did not answer, so this directory's entry counted.

**Fix.** An archive node whose host and process do not answer counts only if the chain's archive set lists it.

**Cost.** One archive node too many, if such a node was promoted and had not yet joined the set.

**Test.** `TestDrainCountsNoArchiveNodeThatAnotherDirectoryHasDrained`.
