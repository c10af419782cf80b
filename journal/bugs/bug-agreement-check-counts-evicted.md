# Evicted nodes disabled the agreement check of a stopped network

Found by a model that tested the fixes of the operator's tools.

**Symptom.** Two of eight nodes were evicted. Three of the other six ran a release that accepts overdrafts, and the chain halted. After `down`, an unforced `restart` moved a fourth node to that release, and `up` accepted the overdraft.

**Cause.** The check ran only if the move gave a release a quorum of the directory's nodes. Four of eight are none, but the roster had six members. Evicted nodes on the target release could also make it seem to have a quorum already.

**Fix.** The roster of a stopped network is unknown, so the check counts no nodes. It runs whenever two releases share a peer protocol and no quorum serves. One node with another peer protocol no longer disables it either; that part has no test.

**Cost.** Every such move starts the stopped nodes, and needs `--force` if they accept no block. A rollback is exempt.

**Test.** `TestAgreementCheckDoesNotDependOnStoppedNodeCounts`.
