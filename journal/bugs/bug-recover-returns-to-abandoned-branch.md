# `recover` returned to an abandoned branch beside a store with the later epoch

Found by the [system test](../system-test.md), in seed 71008.

**Symptom.** A recovery had dropped blocks 201 to 210 of a drained node. Later every disk of the new epoch was lost. The next `recover` continued the drained node's branch without asking, and dropped 158 accepted blocks that the history store held.

**Cause.** `recover` looked only for stored blocks that descend from the disks' head. A stored branch that forks below it was invisible.

**Fix.** Without an intact quorum, `recover` also reads the stored objects above the kept chain. If one is of a later epoch, it refuses and lists both branches. `--keep` chooses the disks' branch.
A first fix required that the network knew that epoch. A model that tested it lost the same blocks from a second directory, with one surviving host that had been off.
Another followed the `--keep` advice of a refusal that listed only two abandoned disks. Such a refusal now lists the stored epoch too (`TestRefusalOfSeveralBranchesListsAStoredLaterEpoch`).

**Cost.** A clone that shares the store and has grown past the survivors now also needs `--keep`.

**Limits.** [A later fix](bug-recover-misses-short-stored-epoch.md) also finds a shorter stored branch, and can keep it.

**Tests.** `TestRecoveryDoesNotReturnToABranchThatAStoredEpochHasDropped` and `TestAbandonedBranchIsNotKeptBesideAStoredLaterEpoch`.
