# Slow look-ups delay the new transfers of their stream

Found by a model that tested the verdicts and clients.

**Symptom.** Behind 5,000 resent transfers, a new one took 4.9 to 15.2 s with 30 to 100 ms of delay on the archive node's link.

**Cause.** A stream is read in order, and each answered look-up extends [its back pressure](bug-stream-blocked-by-lookups.md).

**Open.** No fix was tried. A fixed deadline would refuse most of a large resend that is answered whole today, and a longer queue only moves the limit.

**Test.** `TestSlowLookupsDoNotMakeANewTransferLate`, an expected failure. `TestBlockedLookupsDelayAStreamByAtMostOneSecond` bounds the silent case on a simulated clock.
