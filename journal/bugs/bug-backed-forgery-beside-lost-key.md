# Two backers of a forgery and a lost disk stall seven validators

Found by the simulator's family `verdicts`. **Part of it is open.**

**How it showed.** Two of seven machines lock an owned block with a forged signature, and a third loses its disk. The two are repaired and find the forgery, but the chain stays stalled until they run another build.

**Cause.** A lock of ballot 0 was void only once a quorum, here five, reported the block invalid. A build that has backed a block never reports it, so there were four reports. A rival needs five votes, and the two stayed locked.

**Fix.** A validator that reports a vote in a later ballot and no lock has never locked the owned block, on any build, and never will. Every release's answers already say that.
A backer that now finds the block invalid ignores its lock once `snow.GetVetoSize` members report that, and also report the block invalid. That is four of seven, and three of five. The backer itself still reports nothing.

**Why it is safe.** Those members share with every quorum more validators than may have forgotten a lock. So no quorum has locked the block or ever will, whether or not it is valid.
Independently, they and the backer are a quorum that finds the block invalid, which faulty releases cannot be.

The model checker ran the first condition alone, with every restored node counted among those members:

| Roster | Faults | Result |
| --- | --- | --- |
| 5 and 7, two ballots | One undetected restore | No fork in 0.3 and 6.2 million states |
| 5, three ballots, with its two reductions | The same | No fork in 12.9 million states |
| 5, two ballots | The same, and two nodes that change releases | No fork in 2.3 million states |
| 7, two ballots | Three nodes that change releases | No fork in 0.6 million states |
| 5 and 7, with one member fewer | One undetected restore | Fork |
| 4, three blocks and ballots | One undetected restore | Stopped at 29 GB. The rule equals the earlier one there |

**Cost.** None, and no message changes. A backer of release 4 keeps its lock as before.

**What is left.** The stall remains if the backers, the lost keys and one restored disk are a quorum, as with two, one and one of six. The backers then see what they would see if that quorum had accepted the block,
the lost disk had answered a client, and one of the three rejecters had forgotten its lock. Voiding the lock would fork that chain. Such an acceptance needs more wrong checks than the fault model allows,
but the rule that a build never takes back its backing exists for that case. A restart on another build ends the stall.

**Tests.** `TestChainContinuesAfterTwoMachinesBackAForgeryAndADiskIsLost` fails without the fix, and passed 20 seeds. `TestBackerVotesForARivalOnlyOnceNoQuorumCanHaveLockedTheForgery` checks each condition.
`TestChainContinuesAfterTwoOfSixBackAForgeryAndADiskIsLost` is the expected failure `backed-forgery-beside-lost-key`.
