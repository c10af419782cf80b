# A Pool called its own resend of a conflict's loser `AlreadyKnown`

Found by a model that ran a payout service on the Go SDK while all nodes were killed again and again.

**How it showed.** 5 of 160,083 first submissions had `AlreadyKnown`. The three that the log shows were rejected with `nonce_conflict`, so no payment was affected.

**Cause.** The Pool passes on the node's field unless two of its sends may have had an effect. It discards an unconfirmed `nonce_conflict`, and counts that send as one without effect.
But that send can have put the transfer in a block, so the node that got the resend knew it.

**Fix.** A loser that the Pool has sent more than once is never `AlreadyKnown`.

**Test.** `TestResentLoserIsNotAlreadyKnown`.
