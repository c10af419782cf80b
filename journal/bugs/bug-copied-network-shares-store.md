# After the loss of a quorum, `recover` kept the stored blocks of a copied network

Found by the model that wrote [the first fix](bug-recovery-kept-copied-network.md).

**Symptom.** A copy of a network's directory ran a rehearsal, and wrote to the same store. The original then lost its quorum, and `recover` executed the rehearsal's transfers without asking.

**Cause.** Both have the same keys, epoch and marker.

**Fix.** A history records the inode and the creation time of its directory, which a copy does not keep. A copied archive writes `blocks/.copied-…` to each store before any block. `recover` then lists the store's branches beside the surviving disks' head, and needs `--keep`.

**Alternatives.** Asking in every recovery would also cover machine images, but would make the usual recovery a choice that the operator has no means to make. A writer's name in each key would stop archives from sharing objects.

**Cost.** The file `history/origin`. A data directory that was moved to another file system also counts as a copy, and the object stays, so such a network needs `--keep` for stored blocks. An image of a whole disk, a copy from before this release, and a file system without creation times leave no trace. `--destroyed STORE_URL` leaves their store out.

**Tests.** `TestOnlyACopiedHistoryMarksItsStoreAsShared` and `TestBlockOfACopiedNetworkIsNotKeptAfterTheLossOfAQuorum`.
