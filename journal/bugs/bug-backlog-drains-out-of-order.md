# A takeover's backlog kept a busy account's transfers until they were overdue

Found by a model that measured the small network: a fifth of the machines paused with the proposer at 30,000 transfers/s, and the slowest transfer took 3.7 s. The simulator showed it at four fifths of its capacity.
The backup's first block came after 0.5 s, but transfers from before the failure entered a block only after 1.7 s.

**Cause.** A collector's queue let accounts take turns. So the old transfers of the busiest accounts waited behind every new transfer of the others. At 1.5 s they became overdue, and then got an eighth of each block.

**Fix.** While the oldest waiting transfer has missed a block, every second one is taken by age. The other half keeps the turns, so a flood still delays no other account.

**Cost.** One more heap entry for each transfer. Behind a flood that is over 375 ms old, another account's transfer waits for twice as many others.

**Test.** `TestDelayedTransfersOfABusyAccountAlternateWithNewOnes`. [The measurements](../faults-at-the-peak.md).
