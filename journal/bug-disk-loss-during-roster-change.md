# A disk that is lost during a roster change stalls the chain

Found by the simulator, and reproduced on real processes by a model that tested the clients' history. **It is open.** No answer is wrong, and `snownet recover` ends the stall.

**How it shows.** With three validators:

1. One is drained. Its leave is in a block when a second is wiped. The chain stops 32 blocks later, where the roster is two keys and one of them is lost.
2. One is wiped and joins again. A second is wiped when it alone has accepted the last height of the old roster. That height has one key of three left.

**Cause.** The state at height h fixes the rosters up to h + 32, which is what lets validators vote on 32 heights at once. No later block can change them.

**The attempt.** A proposer that saw no live quorum in the coming roster withdrew the pending departures of running members. That cured the first case. But a withdrawal changes the roster of heights that are already being polled,
so validators with different accepted heights count different quorums. In 2,000 `churn` seeds of up to 12 validators, seed 606 accepted a block without a quorum of locks, and seed 1630 admitted a roster without a quorum of keys.
A safe withdrawal must first empty the pipeline, and changes the state's digest, so it needs a new rule version, which earlier releases cannot read. We dropped it.

**What no protocol avoids.** A change is final from some moment, and a disk can be lost just after it, or too shortly before it for anyone to know. Two validators then tolerate no loss. A withdrawal would only move that moment by the 3 to 5 s of the delay.
In the second case the survivor sees exactly what it would see had the two lost keys decided another block at that height, so it must not decide alone. Once the replacement reports that it votes, it holds that height itself, and a second loss is survived.

The simulator excuses a stall only if the change was proposed before the loss or within a second after it. That includes the avoidable 3 to 5 s. The second case has no excuse, and fails `churn` seed 300518 (`--max-nodes 20`) on the previous release too.

**Tests.** `TestChainSurvivesADiskLossDuringADrain` and `TestChainSurvivesADiskLossAtTheLastHeightOfALostKey` are the expected failure `disk-loss-during-roster-change`. `TestChainSurvivesASecondDiskLossOnceTheReplacementVotes` passes.
