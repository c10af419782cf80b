# `recover` dropped stored blocks that no refusal had listed

Models that read and tested [the first fix](bug-recover-returns-to-abandoned-branch.md) found these cases.

**Symptom.** Every disk of an epoch was lost, and a disk with the longer branch that this epoch had dropped survived. `recover` continued that branch
without asking, and transfers of the stored epoch then read as rejected or unknown. Other refusals listed only some stored branches, and `--keep` then dropped the rest:

- a later epoch beside an ambiguous stored continuation of the disks' chain
- the stored continuation of one of two disks' branches
- the network's own epoch beside a clone's higher one

**Cause.** Only an object's contents state its epoch, so `recover` read just the objects above the disks' head, until it found one later epoch.
Each kind of refusal built its own list, but any `--keep` answered all of them.

**Fix.** A listing reads the header at the start of each object. Every refusal lists the stored continuations of its branches, and each later epoch.
`--keep` can name such a branch: `recover` copies it to an active node that is empty or below the fork, and starts an epoch. It checks the stores before it copies a
drained node's branch to such a disk, or starts nodes that would catch up on it. After a total loss, the prompt now shows the one node that begins the epoch.

A tester found two mistakes in that fix: the search for running validators moved a lagging node onto the abandoned branch, and `--keep` on a sole empty disk refused its own block after the copy.
Another found that one unreadable old object made `recover` give up its whole store, and that a refusal offered IDs although a store could not be listed. It now reports only that store.
A third found the same loss for an unreadable object above the disks' head (`TestUnreadableNewestObjectDoesNotCostTheReadableOnes`).
That fix let a damaged copy with an intact header hide such an object, so `recover` silently dropped 14,675 transfers. Another copy now stands for it only if its blocks were read, or lie below the disks' head (`TestDamagedCopyDoesNotHideAnUnreadableObject`).
A fourth tester found that a damaged header counted as epoch 0, and so hid an unreadable later epoch (`TestDamagedHeaderDoesNotHideAnUnreadableLaterEpoch`). An object with a readable header and an unreadable body blocked the recovery beside an intact copy (`TestUnreadableBodyNeedsAnotherCopy`). Without such a copy it stays an error: treating it like an unreadable header would let a transient failure drop blocks under a `--keep` that chose among the disks.
A fifth found that an interrupt got the advice to move the object away, which is fixed. Its other find is open, as `failed-store-spreads-abandoned-branch`: the check before a start of nodes ignores a store that fails.
An error there would also block the restart of an intact quorum beside a dead store, so it needs a finer rule, which is not built.

**Cost.** One ranged read for each object, 16 at a time. An object that no store can read may be of any epoch, so it needs `--keep`. Any later epoch of a clone that shares the
store needs `--keep` after the loss of a quorum. A refusal may read the whole store to tell whether a branch can be kept.

**Tests.** `TestAbandonedBranchIsNotKeptBesideAShorterStoredEpoch`, `TestEpochOfACloneHidesNoOtherStoredEpoch`, `TestRefusalOfSeveralBranchesListsTheirStoredContinuations`,
`TestListingHasTheEpochOfEachObjectWithAnIntactHeader`, `TestListingMarksAnUnreadableObjectAndKeepsTheOthers`, `TestRecoveryChecksTheStoresBeforeItContactsPeers`,
`TestRecoveryKeepsAStoredBlockOnTheOnlyDisk` and `TestRecoveryDoesNotReturnToABranchThatAStoredEpochHasDropped`.
