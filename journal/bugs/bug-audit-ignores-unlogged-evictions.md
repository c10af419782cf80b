# `audit` counted nodes that the chain had evicted or not yet admitted

Found by a model that tested the verdicts on real processes.

**Symptom.** One of four nodes crashed, or had a one-way cut, and was evicted. The audit then exempted late transfers although all three members were up, and exited 0.
It also failed P4 for a partition that left two of the three together. So it did after an `up` beside six nodes that had not joined yet, and after another operator's drain.

**Cause.** It looked for an eviction only during a logged stop, pause or partition, and took every `ready` event for a join.

**Fix.** A node may be outside the roster from each eviction or unlogged drain in the replayed blocks until its next join, and before its first join. Where blocks were omitted, the present roster and the first later change tell.

**Cost.** A new node's membership is uncertain until 1 s after its join takes effect. Late transfers that depend on such a node give exit status 3.

**Tests.** `TestEvictedNodesExemptNoTransfer`, `TestQuorumOmitsNodesThatTheChainExcludes`.
