# A crash during a drain stalled the chain

Found by a model that tested the core under faults.

**Symptom.** Two of five validators were killed while they drained. The chain stalled with all disks intact, and `up` timed out until the `drain` was ended.

**Cause.** `drain` waited for the eviction of the exited leavers, which needed their votes. `up` skipped them because the drain had reserved them,
and a waiting `up` retried only active nodes.

**Fix.** While no quorum serves, `drain` restarts an exited leaver that may still be a member, unless it has seen it diverge. It does so while it waits for the
other leavers too, and before it waits for the eviction of a node on a silent host. A waiting `up` also starts draining nodes whose reservation has ended.

**Cost.** Without a quorum, `drain` also undoes a `fault kill` of its node. A leaver is restarted at most five times, 10 s apart; after that the drain times out and must be repeated.

**Test.** `TestDrainRestartsCrashedLeaversThatTheQuorumNeeds`.
