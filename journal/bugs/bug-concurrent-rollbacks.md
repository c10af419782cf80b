# Two concurrent rollbacks each relied on the other's node

Found by a model that tested the operator's tools, on real processes.

**Symptom.** In an archive outage, two commands each moved one of the last two holders to release 2. Both succeeded, and the blocks were pruned.

**Cause.** The check counted a node that another command had reserved for a stop. It also preceded the announcement, by which directories see each other.

**Fix.** A reserved or announced node counts as no copy, and the check is repeated after the announcement.

**Cost.** Both commands may be refused, and one then succeeds alone. On hosts, each batch of a rollout makes one more check.

**Test.** `TestRollbackCountsNoNodeThatAnotherCommandIsRestarting`.
