# A drain with a nearly full disk left last copies in the quarantine

Found by a model that read the code.

**Symptom.** An archive whose quarantine held the only copies of some blocks could drain without restoring them, if it had less than 64 MiB free.

**Cause.** The drain waited for one attempt to backfill, and an attempt that was skipped for lack of space counted.

**Fix.** Until an attempt has read the quarantine, the gaps that it may hold count as the node's own blocks. So the drain ends once another archive has them, they are discarded, or they were restored and copied.

**Cost.** Such a drain waits for free space, and says so.

**Tests.** `TestDrainingArchiveWaitsForSpaceToRestoreItsQuarantine`.
