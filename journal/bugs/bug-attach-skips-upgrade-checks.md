# `attach` marked a network as upgraded

Found by a model that tested release 4 on real processes.

**Symptom.** After an `attach`, a refused upgrade had rotated the credential, and the earlier binary refused the directory.

**Cause.** `attach` always wrote version 2 of the state.

**Fix.** It writes version 1 while the hosts hold unmigrated nodes and no migrated one. That has no cost.

**Test.** `TestUpgradeOnHostsSurvivesARefusalAndLateHostsAndRollsBack`.
