# A withdrawn rule version came into force

Found by a model that tested upgrades and restores.

**Symptom.** `rules activate 3` failed during a stall, `rules activate 2` exited 0, and version 3 was in force soon after the stall. The same happened after an
activation had been undone by restoring backups.

**Cause.** The request stayed in three nodes' control files for good, and they submitted it whenever the chain lacked it. The withdrawal looked only at the accepted chain.

**Fix.** The command takes its request back from the nodes when it ends, and a node's next start drops it too. A withdrawal clears it on every node. If the chain shows
no request, it then waits until the proposers' copies have expired and the blocks that were undecided are decided, and fails if it cannot see that.

**What cannot be done.** A request in a block that a quorum goes on to accept takes effect, since the chain has no change that cancels a request it has not seen.
The withdrawal then reports that the version is in force, and does not succeed.

**Cost.** Activating the version in force takes about 4 s on an idle chain, and fails while the chain is stalled.

**Tests.** `TestRuleRequestEndsWithItsCommandOrItsProcess` and `TestRuleWithdrawalWaitsForTheChainAndClearsEveryNode` in `internal/operator/cluster`.
