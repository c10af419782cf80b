# A disk that is lost during a roster change stalls the chain

Found by the simulator, and reproduced on real processes by a model that tested the clients' history. **Part of it is open.** No answer is wrong, and `snownet recover` ends the stall.

| Case | State |
| --- | --- |
| 1. One of three validators is drained, and a second is wiped once the leave is in a block. The chain stops 32 blocks later, where one of two keys is lost | Fixed |
| 2. One of three is wiped and joins again. A second is wiped when it alone has accepted the old roster's last height, which has one key of three left | Open. The survivor has no safe decision |
| 3. A second validator joins the only one, and is wiped before it votes | Open |
| 4. One of five has lost its key, and another is stopped. The chain resumes when that one returns | Open |

**Cause.** The state at height h fixes the rosters up to h + 32, which is what lets validators vote on 32 heights at once. No later block can change them.

## Two attempts that failed

**Withdrawal.** A proposer that saw no live quorum in the coming roster withdrew the pending departures of running members. That cured case 1. But a withdrawal changes the roster of heights that are already being polled,
so validators with different accepted heights count different quorums. In 2,000 `churn` seeds of up to 12 validators, seed 606 accepted a block without a quorum of locks, and seed 1630 admitted a roster without a quorum of keys.
A safe withdrawal must first empty the pipeline, and changes the state's digest, so it needs a new rule version, which earlier releases cannot read.

**Prevention.** A proposer admitted a change only if the next roster kept one confirmed voter beyond its quorum. A roster of two never has one, so this helps none of the four cases.
In 2,000 `churn` seeds it lowered the stalls that began only after the losses from 23 to 16. It also makes more drains wait for the early eviction of a silent member, so we dropped it.

## The fix for case 1

The drained validator still runs, since its drain waits for both members. Any two of the three share a validator with any other two, and the new roster's only quorum is one of those pairs.
So the drained one, the **spare**, can go on voting without any change to the roster. Unlike a withdrawal, that is safe whether or not a node knows of it, release 2 included.

The spare votes only while a member's name is joining with another key. A member that is merely stopped still stalls the chain, so no other block comes to rest on a disk that is about to be retired.
The wiped node asks to join before its read gate opens. The first version waited, and deadlocked in 90 of 400 seeds: the survivor's lock on the next height kept that gate closed.

**Cost.** No format changes. It works only if all three nodes are upgraded. The spare's disk is then trusted like a member's, and a member with an unverified log does not wait for its answer.

## What is left

In case 2 the survivor sees exactly what it would see if the two old keys still ran behind a partition and had decided another block at that height. So it must not decide.
Two of that roster's three disks are lost, which is the case for `recover`. Once the replacement reports that it votes, it holds that height itself, and a second loss is survived.

A model that reviewed this argument reran the case on real processes, where it still stalls, and noted two limits. The argument assumes that a namesake's join does not prove the old key gone, as with a copied node.
And it shows that some interval after the first loss cannot survive a second, not that this interval must include the old roster's last acceptance. No attempt was aimed at case 2.

Likewise, a change is final from some moment, and a loss just after it counts against the new roster. A protocol can only move that moment by the 3 to 5 s of the delay, as the spare does.

For cases 3 and 4 we first examined these rules on paper.

| Case | Rule | Why not |
| --- | --- | --- |
| 3 | Admit the joiner later, or after more proof that it runs | The wipe can follow the admission, whenever that is. A wipe just after the join leaves the same one key of two |
| 3 | The first validator decides alone once a namesake asks to join | It is in every quorum, so this cannot fork. But unlike the spare it changes a quorum's size, in the disk gate, the read gate and every test of evidence. It would put blocks on one disk on the word of one packet, which `recover` does after asking the operator |
| 3, 4 | A wiped node keeps its key, and waits before it votes | Its lost votes may be at any of 32 undecided heights. They become harmless only once those are decided, which needs its vote |
| 4 | An old disk waits instead of giving up its key | It already does: three claimants are no quorum, so it keeps the key and abstains for 32 blocks. The three cannot produce those |
| 4 | An old disk votes once its claimants intersect every quorum | It sees the same if the three claimants were restored from slightly later snapshots, and only the stopped node holds the newest blocks. That stalls now, and would fork |
| 4 | Three of the four other keys are a quorum | Two groups of three that differ on which key is lost share one validator, and the fault model needs two. Agreeing on the lost key is the roster change that lacks its quorum |

## Two more attempts that failed

**The first validator decides alone** while a namesake of the second asks to join. The table above says that this cannot fork, which is true only within one epoch. We built it, and on real processes it ended case 3 within 0.4 s of the wiped node's start.
Then we let a copy of the second host ask to join. The first validator accepted a transfer and fell silent, and the second's own disk returned. `recover` read that disk, and began an epoch without `--destroyed`, since one of two is no quorum.
Both sides of a double-spend were accepted. Without the rule, the first stayed pending. Release 4's `recover` reasons the same way and may still be run, so changing ours is not enough.
On paper, letting the namesake vote in place of the old key fails on the same steps, since `recover` stops the one node of that name that it knows.

**An old disk votes once three checked members of five have answered it.** That ended both stalls with an old disk, beside a lost key and beside a paused validator.
But in `TestQuorumRestoredWithMemoryDoesNotFork`, four nodes are restored a second apart and vouch for each other, and seed 2 accepted two blocks at height 11.
A node would have to take over its witnesses' locks and collect their promises, as in Paxos, at each of 32 heights. That is not proved impossible, and was not built.
The stall shows in 2 of 1,800 seeds of `chaos` with `--roster-changes --max-nodes 10`, 5320 and 6260.

## Why a lost key cannot be left out of a quorum

This concerns case 4 with a wiped disk. It assumes that a namesake does not prove the old key gone, as when a machine that was replaced returns. Take five validators, A to E.

1. D and E are cut off, and a namesake of E asks to join. A, B and C see case 4. Suppose that they accept a block.
2. A and B are cut off instead, and C is restored undetected to its state before step 1. A namesake of A asks to join.
3. C, D and E see case 4, and none of them has heard of the block. So they accept another.

That takes one undetected restore, which the fault model allows. So no protocol decides in case 4. The model checker finds the same fork for any quorum of three.

## The simulator's excuse

A stall is excused only if lost keys leave the next height without a quorum, and the change was proposed before the last loss or within a second after it. That covers case 3, and several losses during one change.
A spare that has not left counts towards that quorum, so case 1 is not excused. An exposed old disk used to count as lost during its abstention, and [no longer does](../weakened-tests.md#the-simulators-receipts-and-excuses). Case 2 has no excuse.

## Tests

`TestChainSurvivesADiskLossDuringADrain`, `TestSpareVotesBesideARunningDuplicateDoNotFork` and `TestDrainedValidatorCastsNoVoteForAStoppedMember` each passed 500 seeds. `TestChainSurvivesASecondDiskLossOnceTheReplacementVotes` passes too.
`TestChainSurvivesADiskLossAtTheLastHeightOfALostKey` and `TestChainSurvivesADiskLossDuringTheSecondValidatorsJoin` are the expected failure `disk-loss-during-roster-change`, and `TestChainSurvivesAnOldDiskBesideAPausedFifth` is `lost-key-beside-stopped-fifth`.
