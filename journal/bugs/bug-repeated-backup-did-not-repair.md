# A repeated backup failed below a gap, or left an object damaged

Found by a model that tested backups and history stores on real processes.

**Symptom.** With a damaged object just below a discarded height, every later backup failed. After a drain of the archive, a repeated backup exited 0, and the earlier one stayed unrestorable.

**Cause.** The copy from a node stopped above any known object, and went on only after progress, which a gap never gives. Damaged heights were copied with the new source's boundaries, so under other keys.

**Fix.** The copy visits every part between two known objects. Each damaged object of an earlier manifest is then encoded again from the new backup's blocks, and written under its key.

**Cost.** A backup reads every earlier manifest.

**Test.** `TestRepeatedBackupRepairsEarlierOnesBesideAGapAndStrayFiles`.
