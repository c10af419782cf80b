# `up --hosts` succeeded although no host had stored the addition

Found by a model that tested the signed registry.

**Symptom.** The only host with nodes had a full disk while an operator added a spare host. `up --hosts` exited 0. The owner's later `credential revoke` exited 0 too, and the revoked operator still controlled that host.

**Cause.** `up` only reported a failed write of the registry. `host remove` had a check, but counted an agent of release 4, which keeps no registry, as a copy.

**Fix.** `up --hosts` starts the nodes, and then exits 1 unless a host with a node has the registry. Repeating it finishes the addition. `host remove` counts only stored copies.

**Cost.** Both commands need one host with a node and a writable disk, unless all such hosts have agents of release 4. Until the repetition succeeds, other directories do not know the host.

**Test.** `TestUpFailsUntilAHostHasStoredTheAddedHost`. No test covers `host remove` beside agents of both releases.
