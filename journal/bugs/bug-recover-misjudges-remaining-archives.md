# `recover --destroyed` promoted no successor in two cases

Found by a model that tested the operator's tools.

**Symptom.** Accepted transfers became `pruned` after a second recovery had given up the first one's successor, and after a recovery in a directory that was attached while the archive node's host was dead.

**Cause.** An archive node that had been retired earlier counted as a remaining one. A node with an unknown role counted as an ordinary one.

**Fix.** A survivor is promoted if a lost node may be an archive node, and no other one has a readable disk.

**Cost.** The network gains an archive node if the other one's host was only down.

**Test.** `TestUnreadableArchiveDoesNotPreventASuccessor` and `TestLostNodeWithAnUnknownRoleGetsASuccessor`.
