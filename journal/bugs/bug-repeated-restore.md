# A repeated restore changed nothing, and down did not cancel one

Found by a model that tested release 4.

**Symptom.** After a `restore` that was interrupted while its nodes started, clients used the network. A later `restore` there said "restored", with the later balances. And `down` during a `restore` exited 0, after which the restore started every node.

**Cause.** The record of an unfinished restore outlasted the use of its network. The command registered itself only for its last step.

**Fix.** A restore that finds its chain installed reads the blocks above the backup. If one has a transfer or is pruned, it fails, names the procedure for a rollback, and removes the record. It registers itself as soon as the network exists, and checks for a cancellation after each object.

**Cost.** The failing repetition leaves the nodes running, as `up` would.

**Tests.** `TestDownCancelsARestoreWhoseRepetitionNoticesTransfers`.
