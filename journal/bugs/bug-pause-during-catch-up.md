# A pause during another validator's catch-up stalled the chain

Found by a model that tested the core.

**Symptom.** Of five validators, one resumed after a pause, and another was paused 0.1 to 0.3 s later. Transfers took up to 3.4 s, although four always ran.

**Cause.** The quorum needed the first one, whose catch-up waited 2 s for the paused peer to confirm the target header.

**Fix.** Like the survey before it, that confirmation ends 250 ms after the first reply, and the silent peer is then asked last. After a failed step, it waits for every peer.

**Cost.** The first attempt does not compare the header of a peer that replies later. A peer that stops after the confirmation still costs 1 s, and one that stops before a snapshot download costs 2 s or more.

**Test.** `TestCatchUpDoesNotWaitForAPeerThatStopsAfterTheSurvey`.
