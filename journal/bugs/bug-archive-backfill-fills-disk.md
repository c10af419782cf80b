# New archive nodes filled a shared disk, and halted the network

Found by a model that tested the fixes for archive nodes. Lowering the limit of their backfill to 64 MiB had caused it.

**Symptom.** Three new archive nodes backfilled far below that limit, and the next load left no node room for its log.

**Cause.** The check used a measurement that was up to 2 s old. The lower limit also applied to blocks whose copy frees no space.

**Fix.** The free space is measured before each request. Blocks that another archive node offers need 256 MiB.

**Cost.** A few `statfs` calls for each MiB of a backfill.

**Test.** `TestLowDiskBackfillsOnlyBlocksThatNoOtherArchiveHas`.
