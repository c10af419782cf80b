# Slow look-ups delay the new transfers of their stream

Found by a model that tested the verdicts and clients.

**Symptom.** Behind 5,000 resent transfers, a new one took 4.9 to 15.2 s with 30 to 100 ms of delay on the archive node's link.

**Cause.** A stream is read in order, and each answered look-up extends [its back pressure](bug-stream-blocked-by-lookups.md).

**Fix.** Look-ups no longer cause back pressure. A stream queues them while it has under a quarter of the node's free waiters, and refuses the excess.
The waiter table already bounds the memory and divides it among requests, and the quarter leaves each stream room for new transfers. The queue has no 30 s limit while look-ups are being answered.

**Rejected.** A deadline on the back pressure with a queue of 1,024 would refuse most of a resend of 5,000. A longer queue with back pressure only moves the limit.

**Result.** On four processes with 60 ms of delay, the new transfer took 0.1 s instead of 7.8 s. All 5,000 repeats were answered in 9.4 s, as before.

**Cost.** A stream that gets over 26,000 repeats ahead of its look-ups must resend the excess. A Pool sends at most 8,192 at a time.

**Tests.** `TestSlowLookupsDoNotMakeANewTransferLate`, `TestStreamAnswersItsQueuedLookupsAndRefusesOnlyTheExcess`. `TestStreamIsNotReadWhileItsAnswersPileUp` had used
blocked look-ups in place of unread answers. It now blocks the connection's writes, and keeps its limit.
