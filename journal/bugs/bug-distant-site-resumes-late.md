# A distant site resumed late after a heal

Found by a model that tested state sync with delayed IP packets. **Part of it is open.**

**How it showed.** Two of six validators, 300 ms from the others, were cut off for over 48 blocks. They accepted their next block up to 4.5 s after the heal, against a limit of 3 s.

**Causes and fixes.** A trace of the calls showed three.

| Cause | Fix |
| --- | --- |
| A distant node usually lags by a block when it is cut off. It counted as behind throughout, so the heal interrupted neither its survey nor its back-off | After a step has brought nothing, only a greater height counts as news, and that interrupts both |
| Every distant peer had failed during the cut, and a later reply did not end the penalty. So all batches went to the peer with the oldest failure, on new streams | A reply to a sample ends the penalty for a missed one. A failed download keeps its own |
| Go starts the newest goroutine first, so the last batch took the open stream and the first one dialed | The first downloads start 2 ms apart |

**Two failed attempts.** The import ends about 3.7 s after the heal, some 23 blocks behind. The engine fetches those from whichever peers name them, and each new source has to dial.
Keeping one distant source for all of them lowered the mean time to `serving` from 7.3 to 6.4 s over 14 heals each, with four networks on five cores. The range stayed at 4.5 to 10.1 s, against 5.4 to 10.5 s, so we dropped it.

Limiting the first downloads to one for each holder also gave the first batch its stream, but delayed the other dials, and the node served later than before.

Eight heals each, at 300 transfers/s and a round trip of 300 ms, on three shared cores:

| Seconds until both nodes | Before | After |
| --- | --- | --- |
| Accept a block | 2.4 to 4.5 | 2.3 to 2.9 |
| Are `serving` | 4.3 to 9.2 | 4.3 to 8.9 |

At 150 ms they now accept after at most 1.6 s, and serve after 2.7 s.

**What is left.** The first block takes up to 0.5 s and seven round trips: a poll, TCP, TLS, the survey, the confirmation with the headers, and two for the blocks. Serving takes about twice as many, since the chain moves on meanwhile.
Fewer would need a call that returns all of those at once.

**Cost.** While its peers' height stands still, a node whose step has failed probes two of them before it tries again.

**Tests.** `TestNodeThatLaggedAtTheCutSyncsAtOnceAfterTheHeal` in `node`. `TestDistantSiteAcceptsBlocksWithinThreeSecondsOfAHeal` in `statesync` passes at 350 ms, and at 400 ms is the expected failure `distant-site-resumes-late`.
