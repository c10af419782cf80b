# A rollback to release 4 quarantined blocks with a receiver's key

Found by a model that tested [the receiver key](../receiver-key.md).

**Symptom.** After one `transfer --to-key`, `restart --all --to-release` with release 4 exited 0, and every node quarantined history or took its log for damaged.

**Cause.** Nothing recorded that the chain had such a transfer.

**Fix.** A node creates `log/receiver-keys` before it logs one. A host with that file reports the releases that cannot read it, and `restart`, `up --to-release` and `add` refuse them before they stop a node.

**Cost.** One pass over each logged block until the first such transfer, and one file write for each process.

**What is left.** [Pending transfers and history](bug-rollback-misses-receiver-keys.md) needed the file too. An agent of release 4 does not report it.

**Test.** `TestRelease4IsRefusedAfterATransferWithAReceiverKey`.
