# The system test took a dropped block for a copy

Found by the [system test](../system-test.md), in every run of seed 70394.

**Symptom.** After eight rounds of remedies, "the archive node n1 lacks heights 281-321".

**Cause.** A recovery had dropped a drained node's last blocks, and a later fault destroyed the new epoch's blocks at those heights. The test compared only heights, so it took the drained disk for their copy. That could also have hidden the removal of a last copy.

**Fix.** A drained node that has not run since an epoch began holds no copy from that epoch's first height on.

**Test.** The seed failed in three runs before, and passed in three after.
