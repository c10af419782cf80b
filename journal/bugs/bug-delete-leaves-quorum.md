# `down --delete` left a quorum serving

Found by a model that tested release 4 on real processes.

**Symptom.** Another operator had added hosts with six of nine nodes. The command exited 0, and after the documented `restore` both chains accepted conflicting transfers.

**Cause.** The deletion covered only the hosts of its own directory, and came before the check for missed validators.

**Fix.** The [registry](../host-registry.md) lists those hosts. Nothing is deleted while a host is silent, an agent's validator is out of reach, or the validators without an agent may be a majority. Such a deletion now needs `--force`, also if the silent host has only drained nodes or none.

**Test.** `TestCommandsAccountForTheWholeNetwork` and `TestStoppedNetworkStillAccountsForTheMembersOfItsLastRoster`.
