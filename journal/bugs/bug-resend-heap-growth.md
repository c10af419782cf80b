# Memory grew with each resend of an overdue transfer

Found by a model that tested histories of client requests. A node that held 4,000 transfers behind a cut outbound link grew by 6 to 10 MiB in 100 s.

**Cause.** An overdue entry is in two heaps. A resend popped it from one and pushed it onto both, and only `Add` removed stale items.

**Fix.** `Requeue` rebuilds the heaps once either has twice as many items as the queue has entries. It cannot call `compact`, which would change the slice that its caller iterates over. The cost is amortized over the resends.

**Test.** `TestResendsOfOverdueTransfersTakeBoundedMemory`.
