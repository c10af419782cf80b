# A restart cleared a divergence over a signature

Found by a model that tested releases with a wrong signature check.

**How it showed.** A canary that rejected some valid signatures was `diverged`. After a restart on the same release it was `serving`, and nothing showed its failure. A correct node among lenient ones likewise came to serve a forged transfer.

**Cause.** A diverging node logs the acceptance, and relies on the replay to fail again. The replay executes blocks, but checks no signatures.

**Fix.** That acceptance is marked in the record's unused ballot field, and the replay checks the signatures of marked blocks. Checking all blocks would add seconds to every start.

**What is left.** Blocks that a node imports while catching up are still not checked, so a node that first meets the block that way does not diverge.

**Cost.** None. Earlier releases ignore the mark.

**Test.** `TestDivergenceOverASignatureOutlastsARestart` in the simulator.
