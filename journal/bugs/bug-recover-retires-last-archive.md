# `recover --destroyed` made the survivors prune their only copies

Found by a model that tested the operator's tools.

**Symptom.** The survivors had kept every block during the outage of the only archive node. After a recovery that named its host as destroyed, 12 of 20 transfers were `pruned` before `add --archive` could run.

**Cause.** `recover` retired the archive node and named no successor, and a network without one keeps only its retention.

**Fix.** It first promotes a survivor if no archive node would remain.

**Cost.** That survivor's disk must hold the history. `host remove --force`, which gives history up on purpose, is unchanged: run `add --archive` before it.

**Test.** `TestRecoverHandsOverTheRoleOfTheLastArchive`.
