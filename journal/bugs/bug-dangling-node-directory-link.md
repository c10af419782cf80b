# A link into an unmounted disk counted as a reinstalled host

Found by a model that tested the operator's tools.

**Symptom.** On three of four hosts, `nodes` was a symbolic link to a subdirectory of an unmounted disk. An unforced `recover` counted those nodes as lost, and undid an accepted transfer.

**Cause.** The [check of node directories](bug-unmounted-node-directory.md) knew only paths that were mount points themselves. ENOENT behind a dangling link meant that the node had no record.

**Fix.** While `nodes` or `nodes/NAME` is a dangling link, the record counts as unreadable.

**Cost.** If the disk is gone, the operator must delete the link.

**Test.** `TestRecordBehindADanglingLinkIsNotLost`.
