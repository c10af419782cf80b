# The old epoch went on after `recover`

**Found by** a model that tested restores. Another found the interrupted variant.

**Symptom.** Four of six data directories were away during `recover`, and were put back later. Those nodes started first, were a quorum of epoch 0
and accepted a rival transfer. In the variant, `recover` died after writing the epoch's block to one disk. `up` resumed epoch 0, and that disk's
return made five healthy nodes diverge.

**Cause.** Only the data directory said which epoch and key a node had. High-water marks are per key, so the old key's mark still matched its log.

**Fix.** Each node has a record beside its marks, with its greatest epoch and its retired keys. `recover` writes the new epoch there, for
every node that it can reach, before any log gets the block. A node below its recorded epoch does not vote, serve reads or offer its chain.
A key is retired once a later key of the node serves as a member, which covers the same return of old disks without any recovery.

**Rejected.** Retiring a key as soon as a new one exists: a node that starts once before its volume is mounted would lose a valid key.
Reading `reserved-epoch.json` in the node: an earlier release may have left a reservation there that was never used, and an upgrade would stall that network.

**Cost.** After a `recover` that was interrupted while writing, `up` no longer resumes the nodes that it had reached. Their status says to run `recover`.
So it does after a restore of all data directories from before a recovery. An agent of an earlier release cannot write the record, so there the node learns the epoch only by running in it.

**Tests.** `TestQuorumOfAnEndedEpochDoesNotServe`, `TestReturningDiskLosesAKeyThatWasReplaced`, `TestNodeTakesOneAnnouncementForEachEpoch`.
`TestRecoverRecordsTheEpochForANodeThatCannotStart` was [added later](../regression-tests.md).
