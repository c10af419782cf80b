# Concurrent streams of old blocks ended with 503 on a healthy network

A model that tested history reads saw it once, and another reproduced it.

**Symptom.** A node had pruned the blocks of 64 streams, which is the documented limit. Many ended with `unavailable`: "other peers are downloading from this node".

**Cause.** A holder admits 12 downloads and refuses further ones. A refused read retried for only 2 s, although it has 25 s for its download. The node's own streams occupied all 12 slots.

**Fix.** A refused read requests only its own block, and retries until those 25 s end. All 64 streams then completed, in 32 s.

**Rejected.** A queue at the reading node would let one slow holder delay the reads from all others.

**Cost.** A read from a holder that stays busy gets its 503 after up to 27 s instead of 2 s.

**Tests.** `TestSequentialReadWaitsForBusyHolderBeyondItsDeadline`, and `open_history.py --case concurrent-streams`.
