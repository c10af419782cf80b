# A data directory with parts of two branches

Both were suspected from the [random test](../random-data-loss.md), and then reproduced.

**A log beside a later snapshot of another branch was pruned without a report.** The store compared the two only if the log continued above the snapshot. Pruning assumed that the history had every accepted block, which holds only for blocks that
this disk executed. Now a segment that an earlier process wrote is deleted only if each block that it accepted is linked to the snapshot, is in the history, or is a proven ancestor. Any other goes to the quarantine. That costs up to two header
reads for each block that a start replays. Until the segment is pruned, nothing reports it. The test is `TestLogBelowASnapshotIsDeletedOnlyIfItIsProvenOrInTheHistory`.

**A node with the history of one branch, and the log and snapshots of another, cleared `diverged` and replaced its snapshot.** There were two causes. A verdict that was stored before the replay had ended had no head, and every later epoch
contains the genesis. And before it downloaded a snapshot, the node asked its peers only about its history's highest block. Both now use the head of the log and the snapshots. The tests are in `internal/node/mixed_branches_test.go`.

The random test had exempted every block of a log up to its snapshot's height. It now exempts only that snapshot's own ancestors. They are last copies only after the history has pruned them on an archive node's word, or has been lost.
