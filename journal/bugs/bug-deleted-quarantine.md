# Deleting `quarantine/` stopped an archive's backfill

Found by a model that tested storage.

**Symptom.** An operator freed a full disk and removed the directory too. The archive warned of a full disk for good and never filled its gap, which its peers then pruned.

**Cause.** The failed listing failed the whole measurement, so the last one stayed in force. The next quarantine would have failed as well.

**Fix.** Free space is measured whatever the listings return, and a quarantine creates its directory. It costs nothing.

**Test.** `TestStoreWorksWithoutItsQuarantineDirectory`.
