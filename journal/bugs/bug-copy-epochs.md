# A node's stale copy could win by its height in an earlier epoch

Suspected by the model that fixed [bug-spare-displaced.md](bug-spare-displaced.md), and confirmed in a package test.

**Symptom.** If an earlier release had replaced a machine, no record says which copy of a node served last, and the disks decide. A copy at height 9 of epoch 0
was chosen over one at height 5 of epoch 1, although a recovery had dropped its last blocks.

**Cause.** Only the heights were compared.

**Fix.** The epoch in the header of each copy's last block is compared first.

**Cost.** One more call to the host for each such copy.

**Second fix.** The heights alone still decided if the agent was of release 2, or the disk had only a snapshot at its last height. The epoch then comes from the task with which `recover` surveys a disk, which release 2 has too. That needs a stopped node, so a running copy without a readable header is still compared by height.

**Test.** `TestCopyInALaterEpochPrecedesAHigherCopy` in `internal/operator/cluster`.
