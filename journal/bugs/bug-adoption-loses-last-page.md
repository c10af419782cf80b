# An adoption lost the blocks in the log's torn last page

Found by the [system test](../system-test.md).

**Symptom.** A host lost power, and was reinstalled with its data directories. `recover` created its nodes again, after which no disk held the last answered block. Its other copies had been destroyed.

**Cause.** A torn last page is repaired from the file `end`, but only from a copy with the log's key. An adoption deletes the key before the log is opened.

**Fix.** A log without a key is repaired from the newest copy of any key. As before, a repair must make the segment valid, and overwrites no valid frame.

**Test.** `TestDamagedLastPageIsRepairedAfterTheKeyWasDeleted`.
