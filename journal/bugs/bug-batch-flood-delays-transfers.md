# A flood of full batches delayed other accounts

Found by a model that [flooded each route](../route-budgets.md), on real processes.

**Symptom.** Beside 4,000 connections that post batches of 1,000, other accounts' transfers took over 2 s (P3).

**Cause.** The latency over time had two peaks.
- The 32 uploads took turns, so they completed their checks together and submitted 32,000 transfers to a pool of 16,384. Other accounts got `pool_full`, and their streams waited for 32 turns a round.
- When the client left, over a hundred batches built and encoded their results at once, outside any budget.

**Fix.** Four batches of similar size take turns at a time, or one for each thread. A batch waits for none over twice its size, and one of up to 64 for none.
Over 64 results are built and encoded in turns of their own budget. An evicted batch's 0.5 s start again when its answer is ready.

`scripts/measure-budgets -cases '^Batches'`, in alternating runs on a machine that also ran the full test suite:

| | Slowest transfer in ms | Batches served a second | Peak MiB |
| --- | --- | --- | --- |
| Before | 1,849; 3,342; 1,427; 4,266 | 9; 8; 8; 7 | 247; 247; 264; 239 |
| After | 1,052; 1,136; 715; 1,570 | 15; 15; 16; 16 | 231; 312; 247; 283 |

The memory still exceeds the cap. Of 204 MB of live heap, 76 MB were waiters and results, and 44 MB buffers of net/http.

**What failed,** in one run each against 2,006 ms. Pacing the 429s to 1,000 a second: 1,934 ms. Shorter turns for batches: 1,815 ms. The limit on checks alone left the second peak, of 1,545 ms.

**Tests.** `TestBatchWaitsOnlyForBatchesOfSimilarSize` and `TestEvictedBatchIsAnsweredWithinTheResultBudget`.
