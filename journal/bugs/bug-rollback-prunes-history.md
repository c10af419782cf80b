# A rollback to release 2 deleted the only copies of blocks

Found by a model that tested the operator's tools.

**Symptom.** During an archive node's outage, its peers kept blocks beyond their retention. An unforced rollback exited 0, release 2 pruned those blocks at its start, and their transfers became `pruned`.

**Cause.** No check of a rollout knew that a release can delete data.

**Fix.** A release now says whether it keeps unarchived blocks. Before an unforced move to one that does not, the hosts read the history files. The command refuses if a moved node has blocks beyond half of its retention that no archive node has. Asking the nodes instead would fail when a rollback matters most, because they are stopped or crash.

**Cost.** Such a rollback needs the backfill to finish, or `--force`. The first version of the check [had gaps](bug-rollback-check-fails-open.md). After the rollback, an outage loses blocks as it always did under release 2.

**Test.** `TestNoUnforcedMoveLetsAnOlderReleasePruneUnarchivedBlocks`.
