# History stayed lost after release 1 had restarted an upgraded network

A model that tested upgrades suspected it, and another reproduced it on real processes.

**Symptom.** Release 1's own `restart --all --force --to-release` starts release 1 on upgraded disks. Each node quarantines its key, its log and its open history file, also if it then exits at the snapshot's format.
No node gave a wrong answer. Without a snapshot, this release's `recover` restored everything. With one, it left the heights 545 to 600 lost in one network, and in another refused to trust the snapshot.

**Cause.** Release 1 takes version-2 blocks for damage, which [nothing can prevent](bug-release1-recover.md). `recover` read quarantined logs only above the newest snapshot, and quarantined history not at all.

**Fix.** When `recover` surveys a disk, it fills the gaps up to the newest snapshot from the history files in `quarantine/`. It takes only ancestors of a snapshot or of a stored block, so what an earlier recovery dropped stays out.
Moving the files back also worked, but has no such check. Restored version-1 outcomes are checked again.

**Cost.** Each survey reads those files, and the restored blocks take disk space beside them.

**Test.** `TestRecoverRestoresTheHistoryThatRelease1Quarantined` and `TestRestoreQuarantinedTakesOnlyAncestorsAndLeavesThemUnchecked`.
