# `host remove` took a drained node's unmounted disk for an empty one

Suspected by a model that tested the operator's tools, and reproduced by another on real processes.

**Symptom.** The disk held the only copy of old blocks. An unforced `host remove` succeeded, so no `up` could copy them, and their transfers stayed `pruned`.

**Cause.** The host's check before a deletion listed the blocks in the bare mount point.

**Fix.** That check also requires the recorded mount points to be mounted.

**Cost.** If the disk is gone, the operator must delete its mount point or pass `--force`.

**Test.** `TestMountPointWithoutItsDiskIsNotAnEmptiedDirectory`.
