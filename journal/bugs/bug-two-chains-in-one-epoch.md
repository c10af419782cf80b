# `up` and `recover` took an abandoned chain for the network's

Found by a model that tested recent fixes.

**Symptom.** After a whole network was restored from a backup, `up` archived a drained node's abandoned blocks. An unpaid transfer was then `accepted`, and the paid one `rejected`. `recover` continued the abandoned chain if its holder had not drained, or if the restored network ran release 1.

**Cause.** Both took an epoch for one chain. [The comparison of block times](bug-recover-merges-abandoned-chain.md) covered only donors, and release 1's blocks have no time.

**Fix.** Before a new epoch, `recover` compares the members' heads with the longest chain by block ID. No hash spans a gap, so there both commands use package `continuity`: the later snapshot must have used the earlier disk's recent nonces, and must have each roster entry that has not changed since. After a conflict `up` copies no unlinked block, and `recover` refuses. Demanding a link was rejected, because it would give up every block below a lost range, and refuse each recovery beside a node that is far behind.

**Cost.** Two more tasks in the agent. `recover` compares at most 16 heads that its recent blocks do not prove. It also refuses for a fork within one epoch that no node has noticed, where it used to keep the longer side. Two chains without a conflict remain the known issue abandoned-chain-without-conflict. Marking drained nodes at the first `up` after a restore, while block IDs can still be compared, is untried.

**Test.** `TestRecoveryDoesNotChooseBetweenTwoChainsOfOneEpoch` and `TestUpDoesNotArchiveTheBlocksOfAnAbandonedChain`.
