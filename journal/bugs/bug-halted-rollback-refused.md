# A halted chain could not be rolled back during an archive outage

Found by a model that tested the operator's tools.

**Symptom.** A faulty release halted the chain. The rollback to release 2 was refused until the archive node had backfilled, and `--force` lost the blocks.

**Cause.** A backfill needs a running chain.

**Fix.** `restart` promotes enough nodes to hold every such block, and moves all. Moving only the others was tried first: the chain resumed, but the remaining holder diverged and served no block.

**Cost.** The network gains archive nodes, which `drain` removes.

**Test.** `TestRollbackPromotesADivergedNodeWithTheOnlyCopies`.

[A later fix](bug-history-check-refusals.md) covers `up --to-release`.
