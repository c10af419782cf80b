# The drain of a node with a full disk and a cut link dropped its pending transfers

Found by reading, by a model that tested drains. Another reproduced it.

**Symptom.** A node that lost every packet answered `pending`, and then its disk filled. `drain` exited 0, and the transfer was not paid after the heal.

**Cause.** [`drain` assumed](bug-drain-drops-pending-of-partitioned-node.md) that a node with a disk fault has forwarded its transfers, unless `fault partition` had cut it off. It also stopped such a node as soon as that partition was healed.

**Fix.** A node also counts as cut off while it reports under half of its roster as live. Once it is reconnected, it has 5 s to forward its transfers.

**Cost.** The drain of such a node waits for the heal or for `fault kill`. So does that of a connected node with a full disk and pending transfers, if most of the last roster that it knows has left.

**Limit.** The live count and the 5 s are evidence, not proof, that the transfers were forwarded.

**Tests.** `TestOnlyAConnectedLeaverWithADiskFaultHasSentItsPendingTransfers`, `TestReconnectedLeaverIsRetiredOnlyAfterTheResendTimeout`, and `open_drains.py --case full-disk-cut-link`.
