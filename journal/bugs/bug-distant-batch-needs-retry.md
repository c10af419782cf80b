# A resent batch from many blocks of a distant archive got 503

Found by a model that tested the history, on real processes.

**Symptom.** A node at 300 ms from the archive answered only about 570 to 780 of 1,000 resent transfers within 30 s, if each was in another pruned block.

**Cause.** Each look-up took two round trips, a request had 16 workers, and a peer got 8 downloads at a time, however small.

**Fix.** A request has 32 workers. Downloads count by their size, and a look-up with a [proof](../lookup-proofs.md) takes one round trip.

**Cost.** One request can hold half of a node's 64 look-ups instead of a quarter. A batch whose blocks add up to over 200 MiB still needs a retry at a node without their digests.

**Tests.** `TestBatchFromManyDistantBlocksIsAnsweredWhole` and `TestBatchFromManySmallBlocksOfADistantArchiveIsAnsweredInTime`.
