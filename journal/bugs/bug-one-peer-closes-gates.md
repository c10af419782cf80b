# One faulty peer stopped every node, or cost it its key

Found by a model that followed up leads from reading the code. A model that tested malformed traffic showed the same for the epoch.

**How it showed.** A canary wrote one field of its answers differently. With the accepted height, all correct nodes reported 3.5e18 blocks to catch up, also after the rollback.
With the vote sequences, they all replaced their keys, and the network needed `recover`.

**Cause.** The gates kept the maximum of all heights and epochs ever heard, and replaced the key on one answer.

**Fix.** These statements are now claims, stored by peer. The node queries a claimant again, and its next answer replaces the claim.

| Claim | Effect of one peer's word | It also ends |
| --- | --- | --- |
| A height | The node neither votes nor serves until it has caught up | When recent answers of a quorum, or of most of a sample, are below it. So a running network ignores it |
| An epoch | The same | After 5 s of its sender's silence, on a node that had already served |
| A lost vote | The node does not vote, unless that peer had confirmed its log earlier | 32 blocks after the node has caught up, which is above any height at which it can have voted |

The key is replaced only when a quorum, or most of a sample, remembers lost votes.

**Rejected.** A timeout on every claim would let a restored node vote as soon as its only witness was cut off. Requiring two peers ignores a sole witness, and fails with two canaries.
An epoch cannot be outvoted, since the survivors of a recovery are a minority of the old roster.

**Keeping the detection of old disks.** Restored nodes must not outvote their witness, so a node now reports its disk as checked only once it holds the witnessed chain.
A new key used to survive a restart, and a suspension would not, so it is stored as an [unverified log](bug-restore-with-marks.md).

**What is left.** While the faulty release runs, a wrong epoch still stops the network, and a wrong sequence delays a restarted node's votes. A canary that overstates its own sequence loses its own key.

**Cost.** An old disk that few peers remember votes after 32 blocks, which is 32 s in an idle network, where a new key took 4 s.

**Tests.** `TestFifthWithAnotherEncodingOfAnswersDoesNoLastingHarm`, `TestFalseEpochEndsWithTheRollbackOrTheStopOfItsSender` and `TestOneWitnessKeepsAnOldDiskFromEveryHeightOfItsLostVotes` in the simulator, and `claims_test.go` in `readiness`.
The simulator counted an exposed old disk as a lost key because the key was replaced. It now does so also while that node is suspended; `churn` seed 200199 (`--max-nodes 20`) showed the difference.
