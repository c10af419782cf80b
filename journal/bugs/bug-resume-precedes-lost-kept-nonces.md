# After a restore, a resume preceded a customer's lost kept nonces

**Found by** a tester (a model), who resumed day 3 before day 2 with `--keep-nonces`. Neither was refused, and a row of day 2 that had been accepted was then rejected for its funds.

**Cause.** The check for lost payments compared next nonces. One row without a nonce gets one from 2^32, and the next nonce then says nothing about the kept ones.

**Fix.** For such a customer, the manifest records the nonce just below the trace's first, if it is used. A resume on another chain sends nothing while it is unused there.
That costs one look-up for each of them. It misses a customer whose kept nonces are not consecutive, or who has none in this trace. The check of each row's outcome still applies to those.

**Test.** `TestLostDayWithKeptNoncesPrecedesTheNextOne`.
