# A rollback failed on upgraded hosts

Found by a model that tested release 4 on real processes.

**Symptom.** After `down --delete`, `restore` failed on the obsolete release `default`. `--release next` was then refused until another deletion.

**Cause.** An agent renewed `default` only when it started without nodes. The network was also created before any host had checked that release.

**Fix.** An agent renews it after each deletion, and a host with an obsolete release takes no node, which is checked before the creation. Each deletion hashes the agent's binary, and may copy it.

**Test.** `TestUpgradeOnHostsSurvivesARefusalAndLateHostsAndRollsBack`.
