# An upgrade stalled on members that had missed their drain

Found by a model that tested release 4 on real processes.

**Symptom.** The quorum needed such a member, and `up --to-release` timed out with all disks intact.

**Cause.** The action that starts a node for its drain ignored the requested release, so the node stayed on the obsolete one.

**Fix.** It changes the release as a start does. That has no cost.

**Test.** `TestUpgradeMovesAMemberThatMissedItsDrain`.
