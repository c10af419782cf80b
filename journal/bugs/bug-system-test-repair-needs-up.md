# The system test expected a repair from a drained node without `up`

Found by the [system test](../system-test.md), in seed 50566.

**Symptom.** The only archive node never repaired a deleted segment, whose other copies were on two drained nodes.

**Cause.** Only `up` copies a drained node's blocks. The remedies ran it 0.1 s after the deletion, the archive node found the gap 2 s later, and the check then only waited.

**Fix.** The check runs `up` once, and only when the statuses show that no running node has the missing heights. Its timeout and its result are unchanged.

**Test.** Four runs of the seed: all failed before, and none after.
