# At its gap limit, an account got one transfer into each block

Found by two models, which tested clients and histories. Of 300 consecutive nonces, 200 were accepted in 20 s.

**Cause.** Forwarding and selection judged each nonce against the parent block alone, where all but the first would open a gap.

**Fix.** Taking a usable entry releases the one with the next nonce. A transfer outside its window is also forwarded while it is under 1.5 s old, since its predecessor may enter elsewhere. Such transfers enter a pool only while it is under a quarter full, so they cannot lock their predecessors out. Older ones that are spread over several entry nodes still advance one node's run at a time.

**Cost.** One more map look-up for each transfer and hop. A proposer verifies some transfers that it cannot use yet.

**Tests.** `TestOneBlockHoldsConsecutiveNoncesAtTheGapLimit`, `TestWaitingTransfersAreForwardedWithTheirPredecessor`, `TestRecentWaitingTransferIsForwardedOnce`, `TestWaitingTransfersLeaveRoomInThePool`.

## Still open: `shared-gap-pool-exhausted`

33 accounts can borrow the whole pool of gaps, after which another account's fifth gap stays `pending`. The pool is part of rule version 2, so a block with that transfer is invalid for every released validator. Only a new rule version could change that, and we did not attempt one. `TestOtherAccountsCannotShrinkANonceWindow` is the expected failure.
