# A rollback with a lower `--retention` deleted unarchived blocks

Found by a model that tested the fixes for archive nodes.

**Symptom.** In an archive outage, an unforced `restart --to-release` to release 2 with `--retention 4MiB` exited 0, and an accepted transfer became `pruned`.

**Cause.** The check of the rollback read the retention from the nodes' files, before the command changed it.

**Fix.** It uses the new retention. That missed a retention lowered by an earlier command, since one large file passed for recent as a whole. A file now counts as recent only if all of it fits.

**Test.** `TestHistoryCheckUsesTheNewRetention`.
