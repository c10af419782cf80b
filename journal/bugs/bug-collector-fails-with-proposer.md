# The transfers of a collector that failed with the proposer came last

Found by a model in the simulator, with a fifth of the machines paused. On the small network, the slowest transfers of that fault fit it: they were sent just before the pause, and entered a block after 2.3 s.

**Cause.** An entry validator sends an acknowledged transfer again after a timeout, which a gap between blocks and then a backlog extend. Only the collector's suspicion ends that wait, and in a large roster that takes 0.7 to 1.5 s.

**Fix.** Once the next block is late by half an interval, an entry validator sends one such transfer again to each collector that holds any. If that times out, the others take another route, about 250 ms after the failure.

**Cost.** One datagram and its acknowledgement for each entry validator and gap, above 7,000 transfers/s. A collector that is only slow at that moment causes duplicates.

**Test.** `TestGapBetweenBlocksFindsAFailedCollector`. [The measurements](../faults-at-the-peak.md).
