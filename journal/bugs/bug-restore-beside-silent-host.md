# `restore` took a silent host for an empty one

Found by a model that tested [the first fix](bug-restore-adopts-earlier-nodes.md).

**Symptom.** `down --delete --force` gave up a host whose agent was down. `restore` with the same hosts file exited 0, while that host's validators still ran on the earlier chain.

**Cause.** `restore` checked only the hosts that answered, and kept the others in the new network's list.

**Fix.** It refuses until each host of the hosts file has answered. The operator starts that agent, or takes the host out of the file, and the restore then finishes.

**Cost.** A restore beside a dead host needs an edited hosts file. A host that the operator leaves out cannot be checked: that is the [silent quorum](../fault-model-limits.md).

**Test.** `TestRestoreAccountsForASilentHostThatMissedTheDeletion`.
