# One slow holder stalled a node whose own link had healed

Found by a model that tested the [hedged downloads](bug-slow-holder-stalls-downloads.md).

**Symptom.** After 20 s of catch-up behind a narrow link, a node served 21 to 40 s after the heal if one peer was still slow, against 2 s if that peer was paused.

**Cause.** Hedged requests had timed out on the narrow link and spent their budget, so the next one waited for up to 50 s.

**Fix.** While the budget is spent, the node sends a hedged request with a timeout of 300 ms to a random holder every 5 s. A reply within that time refills the budget.

**Rejected.** A refill after any quick reply: in slow mode, the request to the slow peer is the only one.

**Cost.** The short requests count against the same budget, so those of 5 s become half as frequent. A node whose other holders all need over 300 ms waits for one of those, or for the slow reply.

**Test.** `TestHedgingResumesAfterTheLocalLinkHeals`.
