# A Pool that paused often never closed a dead stream

Found by a model that ran the tests with short SIGSTOPs.

**How it showed.** `TestCallerLearnsWhetherASubmissionCanStillTakeEffect` waited 20 s for a resend, in 6 of 6 runs with a stop about once a second.

**Cause.** A Pool closes a stream after 2.25 s of silence, and began to count anew after each delay of its own above 100 ms. With one such delay in every two seconds, it kept a dead connection, and with one node it sent nothing more.
The test met this because its server did not really end a stream: after a panic, net/http first reads the request's body to its end.

**Fix.** A pause interrupts the count and no longer resets it. The test's server closes the connection at once, as its cases say.

**Cost.** None.

**Test.** `TestSilentStreamIsClosedByAPoolThatPausesOften`.
