# A canary could not be rolled back while the archive node's host was down

Found by a model that tested the fixes for archive nodes. The check that a rollback prunes no unarchived block had caused it.

**Symptom.** The rollback was refused although the archive node held every old block.

**Cause.** An archive node whose API and disk were both unreachable counted as empty.

**Fix.** Nodes report the heights that archive nodes last gave them, and the check uses those for such a host.

**Cost.** The optional status field `archived_ranges`. It is not stored, so the refusal returns if every upgraded node has stopped or restarted during the outage.

**Test.** `TestRollbackCountsTheBlocksThatASilentArchiveHadReported`.
