# An idle node refused the next nonce of an account with waiting transfers

Found by a model that checked clients' histories.

**Symptom.** With 3,000 transfers of an account outside its nonce window, 19 of 20 resends of its next nonce got 429 on an idle network of six.

**Cause.** The waiting transfers filled the node's admission window, and the pause between idle blocks then looked like congestion.

**Fix.** They count neither towards that window, nor towards their account's share of it.

**Cost.** A node with a full window counts its waiting transfers every 250 ms.

**Test.** `TestWaitingTransfersAreNoCongestion`.
