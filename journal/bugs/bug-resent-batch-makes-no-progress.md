# A resent batch from many pruned blocks got 503 at every retry

Found by a model that tested slow and distant links.

**Symptom.** At 300 ms from the archive node, a batch of 1,000 old transfers from 1,000 blocks got about 570 results and a 503, however often it was resent whole.

**Cause.** Each look-up takes two round trips, so the batch exceeds a request's 30 s. The retry found nothing cached, because the other
transfers of the downloaded blocks had filled and emptied the cache.

**Fix.** Results that a look-up asked for have their own cache, so a retry needs only the remaining blocks.

**Rejected.** More parallel look-ups could answer the first request whole, but one client would then take all 16 call slots of the archive node.

**Cost.** Up to 2.5 MB. The first request still ends with 503 and the results so far.

**Test.** `TestRequestedUsesOutlastTheOtherTransfersOfTheirBlocks`.
