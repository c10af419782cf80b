# Under overload, proposers changed every few seconds and block sizes swung

Found by a model in the traces of 600 validators at 65,000 transfers/s.

**How it showed.** Seven handovers in 18 s, each with about 0.8 s without a full block, and blocks of 6 to 16,000 transfers.

**Cause.** A proposer that is late hands over after 2 s, and under overload every one is. A block's size was whatever the last decision left free.

**Fix.** A proposer that carries about as much as its predecessors stays for 8, 16 and then 32 s while the backlog lasts. Blocks are even shares of an averaged window. [The measurements](../overload-control.md) have the details.

**Cost.** After a handover that has not ended a backlog, a machine with 70% of the best rate may stay that long.

**Tests.** `TestTenureDoublesWithEachHandoverThatLeavesTheBacklog`, `TestBlocksShareTheWindowEvenly` and `TestOneSlowDecisionChangesTheWindowLittle` in `propose`.
