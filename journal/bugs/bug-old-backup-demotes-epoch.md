# One old backup made `recover` drop a completed epoch

Found on real processes by a model that tested the latest fixes. It was a regression of [matching members by name](bug-abandoned-epoch-after-key-changes.md).

**Symptom.** A backup of n0 held blocks that the recovery into epoch 1 had dropped. Epoch 1 accepted transfers, and a recovery into epoch 2 was killed after its writes. n0 got its backup, and n1 lost its disk. The next `recover` continued n0's epoch 0. Three intact disks became `diverged`, and accepted transfers were `rejected` or unknown.

**Cause.** `demoteAbandonedEpoch` took any forked disk with a member's name for a resumed chain. It did not check that this chain contains the blocks below the abandoned epoch.

**Fix.** It demotes only if the member's chain contains the latest chain's last accepted block that starts no epoch. Otherwise a disk with an older head and a key outside the roster is a backup, and the latest epoch stays. In every other case `recover` refuses, and names both chains and how to keep each. Comparing only with `ParentEpoch` would not do: a later epoch may have branched off lower.

**Cost.** That refusal. Block times come from the proposers' clocks, so a clock that was set back can make a resumed chain with new keys count as a backup. Its nodes are then listed as forked, and keep their data.

**Test.** `TestChainThatLacksACompletedEpochDemotesNoDisk`.
