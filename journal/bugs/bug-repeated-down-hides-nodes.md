# A repeated `down` exited 0 beside running validators

Found by a model that tested release 4 on real processes.

**Symptom.** The first `down` named four validators on another operator's host. The second exited 0 while they accepted a transfer.

**Cause.** Only a running node of the directory could give the roster, and the stored one was ignored.

**Fix.** `down` stops the hosts of the [registry](../host-registry.md), and checks the last roster that the directory has read. Probing a silent member of it costs up to 2 s.

**Test.** `TestCommandsAccountForTheWholeNetwork` and `TestStoppedNetworkStillAccountsForTheMembersOfItsLastRoster`.
