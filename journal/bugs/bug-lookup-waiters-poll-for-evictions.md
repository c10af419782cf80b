# Look-ups that waited for a slot used most of a node's CPU time

Found by a model that tested [the second queue of look-ups](bug-stored-repeat-behind-pruned-ones.md), which made it appear at half as many requests.

**Symptom.** On five healthy nodes, 80 concurrent batches repeated 20,000 transfers at a node that had pruned most of them. They took 8 to 12 s and 14 to 19 s of CPU time, and up to 1,128 got `overloaded`.
With one queue they had taken 1.8 s, and 160 batches had shown the same symptom.

**Cause.** Each waiter of a `concurrencyLimit` ran a goroutine that searched for an idle holder every 100 ms. A look-up never waits for its client, so the search could find none.
With up to 32 workers for each request, thousands of those goroutines and their timers kept the garbage collector busy, which lengthened the wait. Their stacks count against the memory limit of the node: `GOMEMLIMIT=1GiB` removed the symptom.

**Fix.** The two limits on look-ups have no eviction. The 80 batches took 1.0 to 2.3 s, and neither they nor 160 batches had a refusal.

**Cost.** None known. The 160 batches still took 3.4 to 7.4 s, before [the memory limit counted the stacks](../route-budgets.md). They were not timed again.

**Tests.** `TestLookupsThatWaitForASlotStartNoEvictors`. A review also found that the second queue's change had moved the delay of `distantBackend` to the peer queue alone.
The four tests of timeouts and backlog that use it now run with the delay in each queue.
