# A flipped bit in the record of epochs kept a node from serving

Found by a model that tested release 4. The two transient errors were found by reading.

**Symptom.** A flip turned `"epoch": 0` into 1. The node waited for that epoch for good, also after a resync.

**Cause.** The record had no checksum. Conversely, any error of its read counted as damage, so the node could overwrite an intact record. And a failed open of `diverged` counted as a verdict even if no such file existed.

**Fix.** The record has a checksum as an added field, which release 4 ignores, and a node adds it at its first start. Only damage lets a node ignore the record; any other error fails the start. A verdict needs a file that exists.

**Cost.** None.

**Tests.** `TestNoFlippedBitChangesTheRecord`. The two transient errors have no test.
