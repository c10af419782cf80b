# `up` in a copy of a network started nodes that joined the original

Found by a model that tested backups and recovery.

**Symptom.** A one-machine network ran with one node stopped, and `up` was run in a copy of its directory. It exited 1, but left the copy's node running on the free
port. A copy that had been through `recover` made all nodes of the original diverge. An untouched backup received the original's later blocks, and forked when it was restored.

**Cause.** Each start checked only the node's own port for a node of another directory.

**Fix.** Before a host starts its first node, it probes the ports of all its nodes, and starts none if a copy answers on any. That first version missed two cases. Nodes
that were added after the copying have other ports, so the host also follows the machine's port claims to their directories. Two copies could also pass
the check together, so each holds a lock on their common port until one of its nodes answers.

**Cost.** One refused connection for each node of a stopped host, and the call that starts them waits for the first answer.

**Tests.** `TestCopyStartsNoNodeWhileAnyOfTheOriginalRuns` and `TestCopyWaitsWhileTheOriginalStarts` in `internal/operator/host`.
