# Two lagging validators hid an archive node

Found by a model that tested the changes to state sync. Release 2 did not have it.

**Symptom.** With two validators of seven on full disks, every read of a pruned block at a healthy node got 503, although the archive node held it.

**Cause.** A read omitted archive nodes if two other peers held the block. It then refused both, which were too far behind for a comparison of chains.

**Fix.** A read asks archive nodes last instead of omitting them. Its survey also waits for a holder whose chain it can compare, so a near, lagging holder does not hide a distant one.

**Cost.** Archive nodes also serve the reads that other holders refuse or delay. Catch-up and backfill still omit them: those accept lagging holders.

**Test.** `TestLaggingHoldersDoNotHideAnArchive`.
