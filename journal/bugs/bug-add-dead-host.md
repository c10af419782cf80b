# `add` kept taking over a dead host's node

Found by a model that tested the operator's tools.

**Symptom.** An `add` was interrupted, and the new node's host died. Each later `add` chose that node and exited 1.

**Cause.** The takeover ignored the state of the host, and a failed start returned before it cleared the node's owner.

**Fix.** `add` takes over only nodes that a host can start or create, and clears the owner after a failed start too.

**Cost.** If the host returns, the network has one node more.

**Tests.** `TestAddLeavesAnUnfinishedNodeOnADeadHost` in `internal/operator/cluster`.
