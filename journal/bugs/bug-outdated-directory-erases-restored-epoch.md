# A directory from before a restore erased `restored_epoch` on the hosts

Found by a model that tested the operator's commands on real processes.

**Symptom.** After a rollback, `restart --all --retention` in an outdated directory overwrote each host's settings. That directory's `up` then created deleted nodes again.

**Cause.** `PublishSettings` started from the directory's settings, and did not call `CheckNotRestoredSince`.

**Fix.** It leaves the settings of a host with a later restore unchanged, and returns `ErrRestoredSince`.

**Cost.** None.

**Test.** `TestDirectoryFromBeforeARestoreChangesNoHostOrNode`.
