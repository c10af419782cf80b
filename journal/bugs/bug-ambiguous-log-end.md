# With four or more validators, the log's end was ambiguous

The remainder of [a damaged log end](bug-damaged-log-end.md) and of [torn writes](bug-torn-writes-stall.md). The model that fixed it reproduced it on real processes.

**Symptom.** Five validators were killed, got their unsynced marks and history back, and each lost the last 4 KiB page of its log. They started, and accepted the rival of an acknowledged transfer.
Conversely, a write that tore at its last page left its node waiting for more peers.

**Cause.** With one sync for a commit, its loss and an unfinished write can leave the same bytes. Only rosters under four synced a second record, because larger quorums have slack. A power loss hits many nodes at once, though, and exceeds that slack.

**Fix.** Every validator syncs `log/end` after each commit. The same run now repairs all five logs and rejects the rival.

**Cost.** Twice the syncs. Three alternating pairs of `scripts/measure-shared-core.sh BINARY 24 25,26 4 10`, on a 32-core virtual machine at a load average of 30 to 60:

| | One sync | Two |
| --- | --- | --- |
| CPU for a block on the cheapest validator, µs | 4,277, 4,444, 5,032 | 4,263, 4,465, 5,894 |
| Its context switches for a block | 47, 41, 48 | 51, 45, 54 |
| p50, ms | 151, 148, 148 | 145, 146, 151 |
| p99, ms | 228, 229, 238 | 239, 231, 250 |

The busiest validator, whose role differs between runs, took 5.5 to 6.5 ms before and 7.4 to 9.6 ms after. The runs on many machines were not repeated.

**Tests.** `TestFourValidatorsKeepAnAnswerWhoseLogPagesAreDestroyed`, and the two former expected failures in `store/torn_frame_test.go`, whose disks now have a `log/end`.
`TestDamagedLogIsQuarantinedAndRepaired` first lets the log grow, since damage in the last page would be repaired.

A model that had not written the change checked these tests. A log that an earlier release wrote last has no `log/end`, so its end [stays ambiguous](bug-incomplete-log-repair.md) at the first start on this one.
