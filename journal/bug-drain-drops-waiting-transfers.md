# A drain drops waiting transfers for which no peer has room (open)

Suspected, from reading, after the fix for [dropped pending transfers](bug-dropped-pending-transfers.md). A model reproduced it in a package test, and not on real processes.

**Symptom.** A transfer is `pending` because it awaits earlier nonces, and its node is drained. If every peer already holds its limit of such transfers, or runs release 2, the node exits after 10 s and nobody holds the transfer.
No answer was wrong, the nonce stays unused, and a resend is safe.

**Cause.** Each node holds a bounded number of waiting transfers, and only their client can send the missing nonces.

**Why it is open.** Once the remaining nodes are full, the drain must wait, exceed their bound, or drop the transfers. Waiting lets one absent client block every drain,
and a reserve for delegated transfers only postpones the case to a later drain. Neither was built. The node used to drop them silently, and now logs their number and the first one.

**Tests.** `TestDroppedTransfersAreLogged`, and the expected failure `TestDrainKeepsAWaitingTransferThatNoPeerTakes`.
