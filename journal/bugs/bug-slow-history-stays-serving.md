# A node with a slow disk stayed `serving` 70 blocks behind

Found by a model that followed earlier testers' leads.

**Symptom.** With 150 ms for each write, answers took up to 12 s while `/readyz` was 200.

**Cause.** The history took one write for each block, which is slower than blocks arrive. The health check saw only single writes of over 2 s.

**Fix.** The blocks that are waiting go to the history in one write. A node reports `lagging` while an executed block has waited over 1 s for that.

**Cost.** Such a node refuses new transfers with 503 from 1 s on, instead of 2 s.

**Tests.** `TestHistoryKeepsUpAlthoughAWriteTakesLongerThanABlock`, `TestWritesThatDelayAnswersAreADiskFault`.
