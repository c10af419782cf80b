# `recover` kept another network's blocks from a shared store

Found by a model that tested the first version of the [markers](../store-markers.md) on real processes.

**Symptom.** With all five disks intact, `recover --force` kept the blocks of a `cp` of the network, and 876 of 1,000 balances changed. After a rollback, it copied the abandoned branch without asking.

**Cause.** A single branch in the survivor's epoch counted as the network's own.

**Fix.** Beside an intact quorum of the latest epoch no store is read, since those disks hold or lock every accepted block. Only the latest known epoch counts as the network's own.

**Cost.** None. [A later fix](bug-copied-network-shares-store.md) covers the loss of a quorum.

**Test.** `TestRecoveryReadsNoStoreBesideAnIntactQuorum` and `TestBranchOfAnEndedEpochNeedsAChoice`.
