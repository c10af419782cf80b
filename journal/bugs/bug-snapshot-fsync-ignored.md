# A failed fsync of a downloaded snapshot was only a warning

Found by a model that followed earlier testers' leads.

**Symptom.** The node kept serving after two injected EIOs.

**Cause.** State sync and the state loader treat any failure of a snapshot as a reason to try something else.

**Fix.** The store remembers the failure. Every later commit fails, and the periodic file check stops the node, also after a failed background sync of the history.

**Attempts and alternatives.** Checking the error in each caller would have needed five changes, and the next caller could omit it.

**Cost.** None.

**Tests.** `TestFailedSyncOfADownloadIsPermanent`, `TestNodeStopsAfterAFailedSyncThatItsCallerIgnored`.
