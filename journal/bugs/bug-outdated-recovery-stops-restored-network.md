# `recover` from before a restore stalled the restored network

Found by a model that tested [the check of the settings](bug-outdated-directory-erases-restored-epoch.md) on real processes. That change caused it.

**Symptom.** `recover --force` in a directory from before a rollback stopped the nodes and announced an epoch, and was then refused. The nodes stayed in `catching_up`. A refused `restart --retention` left its value in that directory, and a later `add` published it.

**Cause.** The check was part of publishing the settings, which is the last step of both.

**Fix.** Both commands check before their first change.

**Cost.** One more call to each host.

**Tests.** `TestRecoveryFromBeforeARestoreStopsNoNode` and `TestDirectoryFromBeforeARestoreChangesNoHostOrNode`.
