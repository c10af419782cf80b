# `churn` exited with 0 and left a node stopped

Found by the [system test](../system-test.md), in every run of seed 51411.

**Symptom.** An agent was down for 1.5 s, between the stop and the start of a restart. `churn` succeeded, and the node stayed stopped.

**Cause.** An action whose host stops answering counts as abandoned, and nothing checked its node again. An agent starts no node that a command has stopped.

**Fix.** At its end, `churn` observes the nodes of the abandoned actions. Unless each votes or has left the network, it names them and the remedies, and exits with 1.
`restart`, `fault --for`, `up`, `recover` and the copy of history into an archive node already fail in that case.

**Cost.** A churn beside a host that has died during an action now fails, unless the host has been removed by its end. The node still stays stopped until `up`.

**Test.** `TestChurnFailsIfAnAbandonedActionLeavesItsNodeStopped`. The system test no longer excuses an abandoned action of a successful `churn`.
