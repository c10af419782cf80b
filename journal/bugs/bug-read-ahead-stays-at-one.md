# A stream from a distant archive node got one block for each round trip

Found by a model that tested the changes to state sync. The fix for [a read-ahead that timed out](bug-read-ahead-exceeds-timeout.md) caused it.

**Symptom.** At a round trip of 1 s, a node streamed 15 pruned blocks in 30 s, and closed a stream of pruned headers without a response.

**Cause.** The size of the next batch counted the round trip as transmission time, so it stayed at 1. Also, 1,024 buffered headers shared one write deadline of 10 s, which the waits for peers used up.

**Fix.** The size excludes the round trip that the survey measured. A stream flushes before each header that needs a peer.

**Cost.** One write for each pruned header. A round trip that includes a handshake can make one batch too large, which costs 2 s.

**Tests.** `TestReadAheadGrowsAtALongRoundTrip`, `TestHeaderStreamFlushesBeforeItWaitsForAPeer`.
