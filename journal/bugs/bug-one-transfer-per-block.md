# At its gap limit, an account got one transfer into each block

Found by two models, which tested clients and histories. Of 300 consecutive nonces, 200 were accepted in 20 s.

**Cause.** Forwarding and selection judged each nonce against the parent block alone, where all but the first would open a gap.

**Fix.** Taking a usable entry releases the one with the next nonce. A transfer outside its window is also forwarded while it is under 1.5 s old, since its predecessor may enter elsewhere. Such transfers enter a pool only while it is under a quarter full, so they cannot lock their predecessors out. Older ones that are spread over several entry nodes needed [a later fix](bug-spread-run-one-per-block.md).

**Cost.** One more map look-up for each transfer and hop. A proposer verifies some transfers that it cannot use yet.

**Tests.** `TestOneBlockHoldsConsecutiveNoncesAtTheGapLimit`, `TestWaitingTransfersAreForwardedWithTheirPredecessor`, `TestRecentWaitingTransferIsForwardedOnce`, `TestWaitingTransfersLeaveRoomInThePool`.

## Left open at that time: `shared-gap-pool-exhausted`

33 accounts can borrow the whole pool of gaps, after which another account's fifth gap stays `pending`. The pool is part of rule version 2, so a block with that transfer is invalid for every released validator. Only a new rule version could change that, and none can remove the case. A gap is state that every validator keeps, and 16,384 for each of a million accounts would take over 100 GB. So some gap must wait, or expire as in version 1, which rejected valid transfers. A pool that lends each account a share of what is left would need a few hundred accounts instead of 33, at the price of an activation that ends rollbacks. [The reserve](../nonce-window.md#the-reserve) has since closed it.

Consecutive nonces are not affected: with the pool empty, a Pool's 3,000 transfers/s from 21 accounts caught up 2 s after a stall of 6 s. `TestOtherAccountsCannotShrinkANonceWindow` is the expected failure.
