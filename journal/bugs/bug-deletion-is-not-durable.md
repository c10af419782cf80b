# A power loss undid `down --delete`

Found by a model that tested real processes on ext4.

**Symptom.** A host lost power just after the command had exited 0. Its genesis and records returned, and `restore` failed.

**Cause.** The functions that delete trees synced no directory.

**Fix.** They sync the parent of what they delete, at the cost of one sync for each tree.

**Test.** `TestRemovalsAreDurable`.
