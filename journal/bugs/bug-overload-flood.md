# An overloaded network took ten seconds of work, and jammed its busiest account

Found by a model that ran three Pools against the simulator, and confirmed on 600 validators.

**How it showed.** At twice the capacity, the validators held 400,000 transfers. The busiest account reached its gap limit and stood still for 30 s, and a third of the goodput was lost.

**Cause.** An entry validator's window applied only while the latest block had the backlog flag. The transfers that it then took were overtaken, both at the collectors and in the Pool.

**Fix.** The window stays in force while clients keep it full. Overdue transfers go in order of arrival, and a Pool keeps an account in order under any lasting excess. [The measurements](../overload-control.md) have the details.

**Cost.** An account with a backlog in a Pool gets no new transfer ahead of it until the excess has gone. Under overload, an overdue transfer is answered up to about 0.5 s later, since it causes no pooling round.

**Tests.** `TestWindowOutlastsBlocksWithoutABacklog` and `TestTransfersThatTurnOverdueKeepTheirRoom` in `forward`, `TestClientsBacklogsGoInOrderOfArrival` in `mempool`, and `TestSlightOverloadKeepsAnAccountInOrder` in `client`.
