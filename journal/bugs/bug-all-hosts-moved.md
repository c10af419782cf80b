# Nodes stayed stalled after all hosts had moved

Found by a model that tested the operator's tools.

**Symptom.** All hosts rebooted with new addresses, and `up --hosts` ran while the validators were starting. They never found each other, and a second
`up --hosts` did nothing.

**Cause.** Only a start gives a node new bootstrap addresses. The one call that recorded the move restarted only the nodes that already reported
having no peer.

**Fix.** That call restarts every moved node that does not serve. Every `up` also restarts, once, a node that it did not start and that hears none of
its running peers for 5 s without a fault. That covers an interrupted call.

**Cost.** A moved node that was only catching up restarts too.

**Tests.** `TestUpRestartsANodeThatKnowsNoPeerAddress` in `internal/operator/cluster`.
