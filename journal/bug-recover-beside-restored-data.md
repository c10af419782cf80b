# `recover` started restored nodes in the old epoch beside a new one

Found by a model that tested recent fixes. An [earlier fix](bug-up-deletes-restored-data.md) caused it.

**Symptom.** Four of five hosts were reinstalled, and their data directories were put back. `recover` began an epoch with the fifth node alone, and dropped the blocks that only the others held. If the fifth was paused, the others accepted transfers in the old epoch, which later got 404.

**Cause.** A node without a record was not read, and got no announcement. The `up` that ends a recovery then created it on the kept directory, with its old key.

**Fix.** Before it reads the disks, `recover` asks the hosts for data directories without a record. If there is one, it creates the missing nodes without starting them, and fails if that host cannot, or does not answer the question. It does not create them otherwise, so that the confirmation still lists an empty host's disks as lost.

The next tester showed that this left three ways in: hosts that were silent during the question, data that was put back during the confirmation, and a second `recover` after an interruption. So a host now also records the network's reserved epoch when it creates a node on a directory with files. Such a node cannot vote in an earlier epoch, whichever command creates it. That needs a directory that knows of the recovery, and otherwise the node learns the epoch from its peers.

**Failed attempt.** Counting a node that had lost only its record, and cannot be created again, preempted the guard against a running quorum. `TestRecoverAsksNodesThatTheirHostHasLost` showed that.

**Cost.** One more status query. The created nodes remain if the recovery is then refused.

**Test.** `TestRecoverReadsARestoredDataDirectory`, `TestRestoredDataDirectoryLearnsTheReservedEpochBeforeItStarts` and `TestRecoverStopsIfAHostCannotListItsRestoredData`.
