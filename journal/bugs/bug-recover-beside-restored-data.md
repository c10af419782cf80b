# `recover` started restored nodes in the old epoch beside a new one

Found by a model that tested recent fixes. An [earlier fix](bug-up-deletes-restored-data.md) caused it.

**Symptom.** Four of five hosts were reinstalled, and their data directories were put back. `recover` began an epoch with the fifth node alone, and dropped the blocks that only the others held. If the fifth was paused, the others accepted transfers in the old epoch, which later got 404.

**Cause.** A node without a record was not read, and got no announcement. The `up` that ends a recovery then created it on the kept directory, with its old key.

**Fix.** Before it reads the disks, `recover` asks the hosts for data directories without a record. If there is one, it creates the missing nodes without starting them, and fails if that host cannot, or does not answer the question. It does not create them otherwise, so that the confirmation still lists an empty host's disks as lost.

The next tester showed that this left three ways in: hosts that were silent during the question, data that was put back during the confirmation, and a second `recover` after an interruption. So a host also recorded the network's reserved epoch when it created a node on a directory with files. [That rule was replaced](bug-node-created-after-recovery.md).

**Failed attempt.** Counting a node that had lost only its record, and cannot be created again, preempted the guard against a running quorum. `TestRecoverAsksNodesThatTheirHostHasLost` showed that.

**Cost.** One more status query. The created nodes remain if the recovery is then refused.

**Test.** `TestRecoverReadsARestoredDataDirectory` and `TestRecoverStopsIfAHostCannotListItsRestoredData`.
