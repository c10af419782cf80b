# A start discards an edit of `retired_archives` (open)

Found by a model that tested the fixes of the operator's tools.

**Symptom.** `drain` refused an unlisted archive node and suggested `retired_archives`. An edit of a managed node's control file, followed by `restart`, had no effect. No data is lost: the nodes keep waiting for the archive node.

**Cause.** The launcher derives the control file from its own record at each start.

**State.** No fix was tried, for lack of time. The edit works if SIGHUP follows it, and so does `host remove --force`.

**Test.** `TestStartKeepsManuallyRetiredArchives` is the expected failure `control-edit-overwritten`.
