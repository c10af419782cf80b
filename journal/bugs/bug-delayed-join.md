# A delayed join of a wiped node stopped a network of one

Found by a model that tested membership under delayed packets.

**How it showed.** A new node's join arrived 10 s after that node had been wiped. The only validator admitted the lost key, and stalled 32 blocks later.

**Cause.** A roster that needs its newcomers for a quorum takes their requests as evidence that they run, and dated each request by its arrival.

**Fix.** Such a join is dated by the height that it names. It waits for a newer request if the next height was decided over a second ago. A loss within that time is [still open](bug-disk-loss-during-roster-change.md).

**Cost.** A node that trails by over a second cannot join a roster that would depend on it.

**Test.** `TestDelayedJoinOfAWipedNodeDoesNotStopTheOnlyValidator` in the simulator.
