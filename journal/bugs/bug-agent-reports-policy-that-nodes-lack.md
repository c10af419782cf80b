# An agent reported a policy that its new nodes lacked

CI found it, as a rare failure of `TestIssuedOperatorAddsNodesOnlyToCurrentHosts`, whose set-up raced with an agent's start.

**Symptom.** `add` timed out, and the new node had plain HTTP and an earlier datagram secret.

**Cause.** An older file had replaced the credential of a running agent. The agent kept and reported the newer one, but a new node reads the files.

**Fix.** Before it describes the host or starts a node, the agent stores the newer credential as an update. The test now has one case for each order.

**Cost.** None.

**Test.** `TestAgentGivesItsNodesThePolicyThatAnOlderFileHasReplaced`.
