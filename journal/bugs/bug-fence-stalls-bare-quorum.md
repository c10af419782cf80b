# The fence stalled a quorum that needed the fenced validator

Found by a model that traced the slowest transfers of the [system test](../system-test.md).

**Symptom.** With one of five validators down, the demotion of a running proposer stopped the chain for a second. With a second delay, a transfer missed P3.

**Cause.** The proposer had locked its own block, and so could vote for no rival. The other three refused that block until `FenceTime` ended, and no block got four votes.

**Fix.** `RefusesBlocksFrom` holds only while the live members that are not fenced are a quorum. The roles still move at once.

**Cost.** At a bare quorum, a degraded proposer's blocks race those of its backup.

**Test.** `TestFenceYieldsToAQuorumThatNeedsTheProposer`. [The design entry](../takeovers-in-small-rosters.md) has the measurements.
