# A drain waited 20 s for transfers that other nodes had decided

Seen once, when `TestDrainToOneValidatorEndsIfALeaverHasAFullDisk` reached its timeout of 10 s. The leaver held 11 pending transfers.

**Cause.** A node that cannot write never learns an outcome. Its status had only the number of its pending transfers, so
[the drain could only wait](bug-drain-drops-pending-of-partitioned-node.md).

**Fix.** A draining node's status lists their IDs, up to 1,024. The drain looks them up on a serving node, and stops the leaver once all are final.
Otherwise the timeout applies as before.

**Measured.** Behind a partition, the test of a transfer that was decided elsewhere takes 15 s instead of 33 s. Seven runs with heavier load did not
leave a pending transfer on the full disk at the drain, so that case itself was not reproduced.

**Tests.** `TestDrainOfAPartitionedNodeEndsAndItsClientsLearnToResend`, `TestLeaverWhosePendingTransfersAreDecidedNeedsNoTimeout`.
