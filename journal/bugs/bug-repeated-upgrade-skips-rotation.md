# A repeated upgrade left the shared credential in force

Found by a model that tested release 4 on real processes.

**Symptom.** The first `up --to-release` stopped in the rotation's first step. Its repetition exited 0, and the credential of release 3 still killed a validator.

**Cause.** Policy version 1 stood for a credential that had never changed, but the first step of this rotation has that version too.

**Fix.** `up` also finishes a rotation at version 1. That has no cost.

**Test.** `TestUpgradeOnHostsSurvivesARefusalAndLateHostsAndRollsBack`.
