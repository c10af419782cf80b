# A store was removed from a stopped archive without a check

Found by a model that tested the second fixes of [history stores](../store-markers.md).

**Symptom.** The removal of a store was interrupted, and the archive went on dropping blocks into that store alone. Repeated while the archive was stopped, the removal exited 0. Those heights were then missing, and an unforced `discard` gave them up.

**Cause.** After the interruption only the archive itself named the store. A node without a status was taken for one that removes nothing.

**Fix.** For an archive that reports no stores, its host checks its configuration. The command fails unless each of those stores stays or is declared destroyed.

**Cost.** Such an archive must run for a removal. An agent of release 4 does not check.

**Test.** `TestStoreIsNotRemovedFromAStoppedArchive`.
