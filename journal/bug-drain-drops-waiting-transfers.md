# A drain drops waiting transfers for which no peer has room (narrowed, still open)

Suspected, from reading, after the fix for [dropped pending transfers](bug-dropped-pending-transfers.md). A model reproduced it on four nodes that each held their
limit of 4,915 waiting transfers: the drain took 10 s, and nobody held that node's share afterwards. No answer was wrong, the nonces stayed unused, and a resend was safe.

**Cause.** Each node holds a bounded number of waiting transfers, and only their client can send the missing nonces.

**Partial fix.** A peer takes delegated transfers until it holds 7,168 waiting ones, 2,048 more than it takes from clients. So three full peers take over a full
node, and the same drain loses none. That needed the fix for [the overflow](bug-waiting-overflow-refuses-others.md) first, since a node with so many refused other accounts.

**Why it is open.** Further drains use up any reserve, and peers of release 2 take nothing over. The drain must then wait or drop the transfers. Waiting would let one absent
client block every drain, and would fail drains that release 2 completes. A pending transfer does not survive a crash either, so clients already resend. The node logs what it drops.

**Tests.** `TestPeersThatRefuseClientsStillTakeAFullNodesWaitingTransfers`, `TestDroppedTransfersAreLogged`, and the expected failure
`TestDrainKeepsAWaitingTransferThatNoPeerTakes`, in which an earlier drain now fills the reserve.
