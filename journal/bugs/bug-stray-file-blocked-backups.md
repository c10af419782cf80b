# One stray file made every backup at a location unusable

Found by a model that tested backups and history stores on real processes.

**Symptom.** After a SIGKILL during the write of a manifest, or with macOS's `._` files beside the objects, `backup` and `restore` exited 1.

**Cause.** Those names end in 64 hexadecimal digits, so they were listed, and a key that was no manifest's was an error.

**Fix.** Such a key is skipped.

**Cost.** None.

**Test.** `TestRepeatedBackupRepairsEarlierOnesBesideAGapAndStrayFiles`.
