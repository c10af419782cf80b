# Blocked look-ups delayed the new transfers of their stream

Found by reading, by the model that fixed [the Pool's starvation](bug-pool-starvation.md).

**Symptom.** A stream carries 1,500 repeats without `age_ms`, whose look-ups get no reply, as with a paused archive. A new transfer behind them is read after 4 s, when they time out.

**Cause.** Queued look-ups count towards the 1,024 entries at which a node stops reading a stream.

**Fix.** They count only until 1 s has passed without a final answer. The node then reads on, and refuses the look-ups that exceed the queue, so its memory stays bounded.

**Rejected.** Always refusing the excess would also hit a large resend that a healthy archive answers whole. A longer queue only moves the limit, and lets one stream take more of the node's waiters.

**Cost.** While an archive is silent, the excess gets `overloaded` at once instead of `unavailable` after 4 s. A stream is still read in order, so a new transfer waits behind look-ups that are being answered.

[A later fix](bug-late-behind-slow-lookups.md) replaced this one.

**Test.** `TestNewTransferDoesNotWaitForBlockedLookupsOfItsStream`.
