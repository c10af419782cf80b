# A slow archive node failed look-ups of old transfers

Found by a model that tested the changes to state sync. Release 2 did not download a block for a look-up.

**Symptom.** With one archive node of two at 0.5 Mbit/s, about 20 of 8,800 look-ups at a healthy node got 503.

**Cause.** Downloads from the slow peer held all 8 slots until the look-ups timed out after 3 s. Also, if the only holder needed over 3 s for the block, each retry began that download again.

**Fix.** Each peer has its own 8 slots. A download continues for up to 25 s if its look-up times out, and a retry uses the result.
A first version treated a timeout behind such a download as a silent peer, and its test got `pruned`. Every failed verification now leads to 503.

**Cost.** Up to 8 downloads for each holder. Behind a narrow link, the first attempts still get 503.

**Tests.** `TestSlowArchiveDoesNotDelayVerificationsAtAnother`, `TestRetriedLookupUsesTheDownloadOfItsFirstAttempt`.
