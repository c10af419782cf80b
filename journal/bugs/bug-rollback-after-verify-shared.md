# A rollback to release 4 failed after `--verify shared`

**Found by** the reviewer of shared checks (a model), on real processes, before any release had the mode.

**How it showed.** After `restart --all --verify shared`, `restart --all --to-release` with release 4 exited with status 1
and left its first node stopped.

**Cause.** The host wrote the mode into `node.json`, and release 4 refuses an unknown mode or field there.

**Fix.** The host writes an empty file beside the control file instead, which release 4 never reads. It costs nothing.

**Test.** `TestNetworkOfRelease4KeepsVerifyAllAndRollsBackFromShared` in `internal/verify/e2e`.
