# Readers of old blocks stopped all payments

Found by a model that tested clients and connectors.

**How it showed.** Four validators on one core each had 60 readers of the block stream. Most transfers stayed pending.

**Cause.** Encoding was outside every CPU budget, so consensus was one runnable goroutine among 61.

**Fix.** Blocks, account pages and the roster are encoded in turns of a second budget, on at most half of the threads and half of the time.

**Attempts and limits.** Sharing the budget of the signature checks would queue submissions behind the readers.

**Cost.** A node with one thread serves history at about half its former top speed.

**Tests.** `TestLargeReadsWaitForTheirCPUBudget`.
