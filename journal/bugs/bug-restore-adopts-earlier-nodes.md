# `restore` took the nodes of the earlier network for its own

Found by a model that tested real processes.

**Symptom.** A host still held the network of the backup. The restored directory listed its nodes, and the command failed with "has already run".

**Cause.** Such a host took no new node, but stayed in the list, and both networks have one genesis.

**Fix.** `restore` names that host and refuses before it creates anything. [So it does for a silent host](bug-restore-beside-silent-host.md).

**Test.** `TestRestoreRefusesAHostThatMissedTheDeletion`.
