# The system test expected the repair of a superseded copy

Found by the [system test](../system-test.md), in seed 60145 with only its disk sequences.

**Symptom.** "The disk of the archive node n0 still lacks heights 86-891", while n0 served every block.

**Cause.** A refused `host remove` had left a superseded copy of n0. A later fault damaged that copy, and the test waited for its repair.

**Fix.** The check applies only to the copy from which the node runs. The refusal was [a bug of the product](bug-interrupted-deletion-looks-unmounted.md).
