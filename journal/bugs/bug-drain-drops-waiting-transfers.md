# A drain drops waiting transfers for which no peer has room

Suspected, from reading, after the fix for [dropped pending transfers](bug-dropped-pending-transfers.md). A model reproduced it on four nodes that each held their
limit of 4,915 waiting transfers: the drain took 10 s, and nobody held that node's share afterwards. No answer was wrong, the nonces stayed unused, and a resend was safe.

**Cause.** Each node holds a bounded number of waiting transfers, and only their client can send the missing nonces.

**First fix.** A peer takes delegated transfers until it holds 7,168 waiting ones, 2,048 more than it takes from clients. So three full peers take over a full
node, and the same drain loses none. That needed the fix for [the overflow](bug-waiting-overflow-refuses-others.md) first, since a node with so many refused other accounts.

**Second fix.** Further drains use up any reserve. We first kept dropping, because one absent client could otherwise block every drain. That chose a loss over a wait, and the wait can be made rare:
a drain only moves transfers, so the network's total does not grow. A peer now takes over up to 65,536, which do not count against its clients' limits. That is the waiting transfers of twelve full nodes.
Beyond that a drain has no timeout, and the node's health names the cause. A stop keeps its timeout of 1 s, and is the way to force it.

Reading the code for this found two more drops. A peer acknowledged a transfer before it had verified it, and did not count it if its own drain began just then. And it dropped a verified one if its queue had filled meanwhile.

**Tests.** `TestDrainKeepsAWaitingTransferThatNoPeerTakes`, `TestDrainWaitsWhileEveryPeerIsAtItsLimit`, `TestDrainKeepsATransferThatItHasTakenOverAndNotYetVerified`.
