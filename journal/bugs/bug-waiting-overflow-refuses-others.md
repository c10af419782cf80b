# Too many waiting transfers made a node refuse other accounts

Found by a model that tested clients. With 7,056 waiting transfers at an idle node, another account's batch of 1,000 consecutive nonces got 429.

**Cause.** While an account has one free gap, all of its sparse transfers are usable, so a node takes more than its limit of waiting ones. It then refused
every transfer that opens a gap at the tip, because that one might wait too. All but the first nonce of a batch do so.

**Fix.** Such a transfer is admitted if its account has a gap for each of its pending transfers, if it continues a pending run that opens no gap, or if it
is near an [active run](bug-spread-run-one-per-block.md). These share the room up to 14,336, of which one account gets at most two thirds of what the others leave.

A twin: transfers that competed for one free gap could fill a collector's or proposer's pool. They now count as waiting there.

**Cost.** A node can hold 9,557 transfers of one account instead of 6,553. The queue's cap of 16,384 is unchanged. About eight accounts that each use up
their gaps through other nodes, after this one has admitted their transfers, can still fill the shared room; see [the follow-up](bug-lookahead-fills-the-reserve.md).

**Tests.** `TestOverflowOfWaitingTransfersLeavesRoomForOtherAccounts`, `TestOneAccountCannotTakeAllOfTheReservedRoom` and `TestTransfersThatCompeteForOneGapLeaveRoomInThePool`.
