# Blocked look-ups delay the new transfers of their stream (open)

Found by reading, by the model that fixed [the Pool's starvation](bug-pool-starvation.md).

**Symptom.** A stream carries 1,500 repeats without `age_ms`, whose look-ups get no reply, as with a paused archive. A new transfer behind them is read after 4 s, when they time out.

**Cause.** Queued look-ups count towards the 1,024 entries at which a node stops reading a stream.

**Why it is open.** No fix was built. That pause is the stream's flow control, and bounds its memory. To read on, the node would have to refuse the excess with 429,
also for a client whose large resend is answered whole today. Send such repeats on a stream of their own.

**Test.** `TestNewTransferDoesNotWaitForBlockedLookupsOfItsStream`, an expected failure.
