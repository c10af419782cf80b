# The documented drain made a hand-started archive delete its history

Found by a model that tested storage.

**Symptom.** After `{"archive": true}` and later `{"drain": true}` in the control file, the node pruned 8 of its 14 segments before it exited.

**Cause.** A missing `archive` field, or a missing file, counted as false.

**Fix.** The node stores its role in the `archives` file, and only `"archive": false` ends it. A draining or diverged node prunes nothing.

**Cost.** Leaving out `--archive` at a restart no longer demotes a node.

**Test.** `TestArchiveRoleEndsOnlyOnAnExplicitInstruction`.
