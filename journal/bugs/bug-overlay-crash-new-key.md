# On overlayfs, a crash cost every node its key

Found by a model that tested storage.

**Symptom.** A network in a container image's lower layer was started, killed and started again. Every node took its log for a restored copy, and the chain stalled.

**Cause.** The log's file ID was read before the first open for writing, which copies the file up and changes its creation time. The mark then held an outdated ID.

**Fix.** The IDs of all segments are read after those opens. That includes the segment before the active one, which is written too.

**Cost.** None.

**Tests.** `TestCrashOnOverlayKeepsTheKey`.
