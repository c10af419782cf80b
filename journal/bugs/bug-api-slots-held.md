# Closed block streams and invalid batches kept other clients out

Found by a model that tested the API and the SDK.

**How it showed.** 64 requests for a distant height, each closed after one more byte, disabled the block stream until a restart. 800 senders
of invalid batches made valid batches take 2 s or fail.

**Cause.** A follower waited as a busy holder, and net/http stops watching a connection that sends more. An invalid batch slept out its
penalty in an upload slot.

**Fix.** A follower of a height beyond the next counts as idle, and an eviction cancels it. `HEAD` ends at once. The penalty comes after the
slot is released, also for a batch that is not JSON, and the connection is evictable meanwhile.

**Attempts and limits.** The first fix only closed the evicted connection, which the handler did not notice either. Its test passed because
it sent no further byte; the run on real nodes did not.

**Cost.** None.

**Tests.** `TestFollowersOfADistantHeightMakeWayForAnother`, `TestDelayedInvalidBatchHoldsNoUploadSlot`.
