# A fetch waited for a failed peer, beside running holders

Found by a model in the simulator's family `takeovers`: after the other fixes, it caused all seven runs of 2,947 with a transfer over 1.25 s.

**Symptom.** A validator had just resumed, and another one stopped. The first lacked one block for over a second, and the quorum needed its vote.

**Cause.** A request waited for its whole timeout, which is tripled during a catch-up, although its peer was suspected. And a peer that had been demoted within a minute never replaced an earlier source, so after several takeovers every retry went to the stopped one.

**Fix.** Sources are ranked as healthy, slow or suspected. A request moves at once to a better one, and to any other after two timeouts.

**Cost.** One more copy of a block if the suspicion was wrong.

**Test.** `TestRequestMovesFromAFailedPeerToADemotedOne`.
