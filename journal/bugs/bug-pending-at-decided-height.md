# `pending` and 404 stated a height that held the transfer

Found by two models that tested the API and client histories.

**How it showed.** Without any fault, a transfer accepted at height 17 was answered `pending` with `accepted_height` 17. A client that
follows the blocks from 18 on never sees it.

**Cause.** The height was read after the verdict, and a block could be published in between. `/v1/roster` had the reverse: a roster from the
engine with an older, published height.

**Fix.** An undecided answer states a height that was read before the pool and the ledger. If the transfer has left the pool by then, that
is the height before its submission. Errors with results, 404 and `height_not_reached` keep the height of their verdict. The roster waits
until its height is published.

**Cost.** None.

**Tests.** `TestUndecidedAnswerStatesAHeightBelowTheDecision` accepts the block at each point of the request.
