# A resync deleted the only intact copy of a block

- **Found by** a model that tested the operator's tools under disk faults. Release 2 has it too.
- **Symptom.** With two archive nodes and four damaged bytes in n1's old history, an unforced `restart --resync n0` exited 0. Then no node held height 447.
- **Cause.** Deletions trusted the reported `history_ranges`. A node reports a damaged block until it reads it, and its scan at 4 MiB/s needs about 19 minutes for 50 million transfers. `host remove` and `churn` used the same evidence. `drain` deletes nothing, but stopped the node that could supply the repair.
- **Fix.** Before an archive node drains or loses its files, the hosts of the remaining ones verify every block's checksum (`VerifyHistoryTask`). The command requests each damaged block from its node, which then salvages and backfills, and verifies again up to five times. Heights that stay damaged count as no copy, so a deletion is refused. A drain goes on, after it has checked the quorum again. No node changed, so this also works with nodes of release 2.
- **Rejected.** Waiting for a pass of the node's own scan takes too long, and release 2 reports none.
- **Failed attempt.** Comparing the verified heights with a later status took the blocks of a running backfill for damage, which delayed a drain by 10 s. The wait now uses the status from before the read.
- **Cost.** One unthrottled read of every remaining archive node's history for a resync or a drain, and two for `host remove` and `churn`. A deletion that waits for a backfill repeats the read at each attempt. 184 MiB in the page cache took 0.16 s; cold disks were not measured. At 3,000 transfers/s on seven nodes of release 2 with 54 MiB of history, a resync with a repair took 5.0 s, a drain with one 3.4 s, and a drain without one 1.7 s. The slowest transfer took 165 ms.
- **Limits.** An agent of release 2 lacks the task, and an unlisted archive node or one on a silent host cannot be asked, so their reports still count (`older-agent-verifies-no-archive`). Refusing there would block every such removal. The read does not bypass the page cache, and ignored [damage at the end of a history](bug-deletion-trusts-damaged-tail.md) at first. Nodes without the archive role are deleted without it, as they also prune on reports alone.
- **Tests.** `TestArchiveIsRepairedBeforeTheOtherCopyIsRemoved`, `TestResyncKeepsTheOnlyIntactCopyOfABlock`, `TestDrainedArchiveWithTheOnlyIntactCopyIsNotDeleted`.
- **A trap for reproductions.** Release 2's `generate` hard-links the archive nodes' segments, so one write damages both copies.
