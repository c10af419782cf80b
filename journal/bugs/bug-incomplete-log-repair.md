# The repair of the log's last page missed several cases

Found by a model that tested storage, in the fix for [an ambiguous log end](bug-ambiguous-log-end.md). The model that fixed it found cases 3 to 7 in the code, and showed them only in Go tests.

**Symptom.** Five validators were killed, and lost their unsynced history and the last page of their logs. Although `log/end` held that page, all took new keys, `recover` dropped an accepted transfer, and its rival was accepted.

| | Cause | Fix |
| --- | --- | --- |
| 1 | A truncated segment was repaired, and then trimmed to the length that it had before | The repair updates the length |
| 2 | Only the last file was examined. After a power loss in a rotation, that is the empty successor | The last two are examined, also for an ambiguous frame |
| 3 | `log/end` did not cover what an earlier release or key had committed, what `recover` appended, or the last commit before a crash, which the replay acknowledges | A start, a key's replacement and `recover` sync it |
| 4 | After a rollback, release 2 can trim a damaged page and commit other frames there. The stale `log/end` then overwrote them | No repair overwrites a valid frame with other bytes. A log that ends before `log/end` then costs the key, and keeps its data |
| 5 | `ReadHead`, `ReadAcceptedHeader` and the salvage of quarantined logs ignored `log/end` | They apply it in memory |
| 6 | Each start wrote the previous segment's end marker and all pages of the last frame again, where no copy protects them | It skips what is known to be synced |
| 7 | A torn first commit of a segment counted as ambiguous, although it directly followed `log/end` | It counts as unacknowledged |

**Rejected.** A repair from the slot of an earlier key would cover a replaced key without a sync. But that slot may describe a log that was deleted, and whose segment numbers the new log uses again.

**What is open.** Release 2 syncs no second record, so the loss of its last commit and an unfinished write can leave the same bytes, and no later release can tell them apart. Treating every such log as unverified would make each node of an upgrade after a crash wait for its peers, and would restore nothing. That is the known issue `ambiguous-log-end`, with two expected failures in `store/torn_frame_test.go`.

**Cost.** A start syncs twice more, and reads one more segment. Commits are unchanged.

**Tests.** `store/log_repair_test.go` and `recovery/log_end_test.go`. `TestPowerLossThatDamagesTheLastPageLosesNothing` cuts the power at every operation, and zeroes, scrambles, flips or truncates the last page. Both cases on real processes now keep all keys and reject the rival.
