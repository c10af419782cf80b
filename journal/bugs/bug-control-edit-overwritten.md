# A start discarded an edit of `retired_archives`

Found by a model that tested the fixes of the operator's tools.

**Symptom.** `drain` refused an unlisted archive node and suggested `retired_archives`. An edit of a managed node's control file, followed by `restart`, had no effect. No data was lost: the nodes kept waiting for the archive node.

**Cause.** The launcher derived the control file from its own record at each start.

**Fix.** It carries the list over while the node has its `archives` file, which records the names that it has applied. A node with a new disk loses the list, since it would retire an archive node that has returned.

**Cost.** One more read at each write of a control file.

**Test.** `TestStartKeepsManuallyRetiredArchives`.
