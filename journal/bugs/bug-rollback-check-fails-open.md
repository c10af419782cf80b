# One unreadable disk disabled the check of a rollback

Found by a model that tested the operator's tools.

**Symptom.** The archive node's disk returned EIO. A rollback of the other nodes on that host to release 2 exited 0, and all 20 sampled transfers became `pruned`.

**Cause.** One node's error failed the task for its whole host. The check ignored that failure, so as to tolerate older agents.

**Fix.** Errors are per node. If a moved node's disk cannot be read, everything that it reports needs another copy, and without a report it does not move. The check is repeated before each batch, and before `up` starts the nodes of a host that answers late.

**Cost.** Stopped nodes behind an agent of release 2 change their release only with `--force`, or after the agent's upgrade.

**Test.** `TestUnreadableDiskDoesNotDisableTheHistoryCheck` and `TestUpChecksTheHistoryOfAHostThatAnswersLate`.
