# `wait_for: stall` accused a side with a quorum

Found by a model that tested the verdicts on real processes.

**Symptom.** After `partition: {count: 4}` of five nodes, the step failed with "n0 is cut off, and is serving instead of stalled".

**Cause.** It expected a stall of the nodes that the partition names, whichever side had the quorum.

**Fix.** It counts the members on each side against the roster that each node reports, and waits for the sides without a quorum.
If the partition names such nodes, it waits only for those, as before.

**Cost.** None.

**Tests.** `TestWaitForStallExemptsANamedSideWithAQuorum`, `TestStallIsAwaitedOnSidesWithoutAQuorum`.
