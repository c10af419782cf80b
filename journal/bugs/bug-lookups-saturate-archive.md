# Look-ups of old transfers got 503 and stopped a backfill

Found by a model that tested the fix for [unchecked look-ups](bug-unverified-lookup.md), which had caused it.

**Symptom.** On an idle network, 88 clients that looked up old transfers got 503 for about 70% of them, and a new archive made no progress meanwhile.
A resent batch from 130 blocks timed out at a round trip of 300 ms.

**Cause.** Each look-up downloads its block. Those downloads shared the archive's pacer with catch-ups, which refuses a thirteenth request, and a refusal failed the look-up.
A batch's 16 workers took adjacent transfers, so they all downloaded the same two blocks.

**Fix.** The block of a look-up bypasses the pacer, as the look-up itself does, and also the single download slot of a node on a narrow link. A refusal by an older peer is retried. Concurrent look-ups share one download, and
the workers start at evenly spaced indexes of the queue.

**Rejected.** A second pacer would sleep in the node's 16 call slots, and delay surveys and catch-ups. Sharing downloads alone saves bytes, but no round trip.

**Cost.** Only the 16 call slots limit the bytes that an archive sends for look-ups. A blocks request has the optional field `is_lookup`.
An archive on the previous release still answers only as many look-ups as fit in 16 MiB/s of blocks.

**Tests.** `TestLookupsOfManyNodesAreAllAnswered`, `TestConcurrentLookupsDownloadTheirBlockOnce`, `TestLookupsOfABatchDownloadDifferentBlocksInParallel`, `TestLookupDoesNotWaitForADownloadInSlowMode`.
