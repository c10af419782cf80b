# `up` skipped, repeated or prolonged the copy from a drained node

Models that tested the operator's tools suspected these. Another reproduced each on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Transfers stayed `pruned` if a recovery had dropped the drained node's last blocks | Only its highest block was considered | The copy begins at the highest block that both epochs share | `TestUpArchivesTheBlocksBelowThoseThatARecoveryDropped` |
| They stayed `pruned` until the next `up` if the archive node started late | Only a serving archive node was a target | `up` waits for one that runs | `TestCopyFromADrainedNodeWaitsForAnArchiveThatStartsLate` |
| On release 1, every `up` restarted the archive node | It reports only its newest range, so copied blocks below a lost range looked missing | Its ranges are read from its disk | `TestSecondUpDoesNotRestartAnArchiveThatReportsOneRange` |
| The copy went on writing after `down` had returned | Only a start noticed the cancellation | The copy ends after its current part, and the next `up` continues it | `TestDownEndsTheCopyFromADrainedNode` |

**Cost.** If only a drained node has some blocks, `up --min-ready` also waits for a running archive node, until that has made no progress for 3 minutes.

**Not a bug.** `recovery_min_ready` stays in `network.json` while the copy fails. With an unreadable source, each `recover` tried again, named the cause and restarted nothing. After the repair it copied the blocks and cleared the field.
