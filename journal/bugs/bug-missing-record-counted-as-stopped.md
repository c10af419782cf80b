# `down` counted a node without a record as stopped

**Found by** a model tester, on real processes, with three triggers: another operator replaced all hosts, agents were restarted
with another `--dir`, and a new machine took the address of a host that had moved.

**Symptom.** `down` and `down --delete` exited 0 beside a running quorum. After `restore`, two chains accepted conflicting transfers.

**Cause.** The check of a shutdown looked only at silent hosts and unlisted members. A host that answers without a node's record
knows nothing about that node.

**Fix.** `plan.CheckShutdownIsComplete` fails for a present node without a record. A deletion first stores `is_deletion_started`
in the directory, so that it can be repeated, and `up` clears that.

**Cost.** After a real loss of a node's files, `down` exits 3 until `up` or `drain` has run, and `down --delete` needs `--force`.
So does the deletion of a second directory of a deleted network. A directory still follows a moved host only in `up`.

**Tests.** `TestDownDoesNotCountAMissingRecordAsStopped`, `TestInterruptedDeletionExplainsMissingRecordsUntilTheNextUp`.
