# A snapshot catch-up and a drain dropped `pending` transfers

The first was known from [the promise check](../promise-check.md). A model that tested histories reproduced it with 4,000 transfers, and found the second.

**Cause.** The pending transfers lived in the engine, which a node replaces after a snapshot, a cancelled drain or a new key. A drain did not wait for transfers outside their nonce window, and gave them to nobody.

**Fix.** Each engine adopts the unsettled transfers of the one before. A node that drains or stops delegates its waiting transfers to random peers, which verify them and hold them as their own clients' transfers, within the same limits.

**Cost.** One new bit in the transfers packet. A release without it reads the batch as a first hop, acknowledges it, and keeps it for only about 30 s ([which the sender now detects](bug-delegation-to-old-release.md)). A drain takes up to 10 s longer, and a stop 1 s, if no peer takes the transfers. They are then dropped: waiting for ever would let one client block every drain.

**Tests.** `TestPendingTransferOutlivesItsEngine`, `TestLeavingNodeDelegatesItsWaitingTransfers`, `TestWaitingTransferOutlivesTheDrainOfItsNode`.
