# The drain of a partitioned node dropped its pending transfers

Found by a model that tested the core under faults.

**Symptom.** A partitioned node answered `pending` for 20 transfers. `drain` exited 0 after its eviction, and none was paid after the heal.

**Cause.** `drain` stopped an evicted leaver whose height stood still, without reading `pending_transfers`. That rule was meant for a full disk.

**Fix.** It reports the transfers and waits. Once reconnected, the node finishes them and exits. A node that reports a full or hung disk is still stopped,
unless an operator has partitioned it: it has forwarded its transfers, and never learns their outcomes.

**Cost.** The drain of a node that stays cut off with pending transfers times out. `fault kill` gives them up. The next tester showed that it also waits for transfers that other nodes have decided, behind a link of 0.1 Mbit/s, and waits for a node whose disk is too full for a snapshot. That is the known issue `drain-waits-for-decided-transfers`: the status has only the number of pending transfers, so `drain` cannot look them up.

**Tests.** `TestDrainWaitsForPendingTransfersOfAPartitionedNode`, `TestOnlyAConnectedLeaverWithADiskFaultHasSentItsPendingTransfers`.
