# Rivals for one nonce took quadratic time

Found by a model that tested release 4 at its limits.

**Symptom.** 24,000 waiting transfers of one account competed for two adjacent nonces. Once they were released, validators held their engine's mutex for up to 2 s, and other accounts waited up to 4.2 s.

**Cause.** Rivals share one list without a cap, and insertion, removal and the release of neighbors each walk it.

**Fix.** A queue holds at most 32 rivals in one state. An entry node answers 429 beyond that, and the resend gets its outcome once the nonce is decided. A pool drops the excess, since the rivals that it holds decide the nonce. The cap is for each state, so that rivals which await a key cannot keep out a usable one, whose omission would be blamed on the proposer.

Making each of the three operations constant was the alternative. It would have left every rival to be forwarded and verified, for a nonce that only one can use.

**Cost.** The 429 for a client with over 32 undecided transfers for one nonce at one node.

**Tests.** `TestNodeHoldsFewRivalsForOneNonce`, `TestPoolHoldsFewRivalsForOneNonce` and `TestRivalsThatAwaitAKeyDoNotKeepOutAUsableOne`.
