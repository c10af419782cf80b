# The JavaScript example advised paying twice

Found by a model that tested the clients and imports.

**Symptom.** A run of `pay.mjs` timed out in a stall, and named no nonce. The next run waited for that same transfer, and printed "nothing was paid; run this again" once it was accepted. The third paid again.

**Cause.** [The check of `already_known`](bug-already-known.md) took every equal transfer for another client's, and a failure after the send did not say that the transfer could still take effect.

**Fix.** Such a failure names the nonce, and an optional last argument repeats the transfer with it. The message for an equal transfer says that it may be an earlier run's, and gives no advice to repeat.

**Cost.** None.

**Test.** `TestJavaScriptExample` and `TestJavaScriptExampleNamesTheNonceOfAnUnansweredTransfer`.
