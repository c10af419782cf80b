# `recover` found nothing to do just before the chain stalled

**Found by** a model that ran random, back-to-back disk losses while it fixed `recover`.

**Symptom.** Three of six nodes lost their disks again while they rejoined. `recover` printed that a quorum is serving and exited 0. A few blocks later the chain stalled.

**Cause.** The serving nodes were a quorum of the current roster, but the chain had already scheduled the joins of the lost keys.

**Fix.** Unless the voters are a quorum of all present nodes, `recover` watches the chain until every scheduled change is in force, and goes on if the quorum ends first.

**Cost.** In that situation it takes up to 40 blocks to report that nothing is needed.

**Test.** `TestQuorumOfAGrowingRosterMustOutlastItsJoins`, `TestRecoverWaitsUntilScheduledJoinsAreInForce`.
