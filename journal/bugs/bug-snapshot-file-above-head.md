# A snapshot file from above the chain's head kept a new node waiting

Seen once by a model that tested restores. It repeats if a network is restored to a time before `snapshot save`.

**Symptom.** `add --snapshot` waited until its timeout, and so did the next `add`, which took the node over.

**Cause.** The node waited for the block that carries the snapshot's hash, however far away that was.

**Fix.** If its peers have blocks and are below the snapshot, it logs a warning and syncs from them, as for a file that is too old.

**Cost.** A node whose sampled peers all lag that far downloads a snapshot although its file is valid.

**Test.** `TestSnapshotFileAboveTheHeadIsIgnored`.
