# Drained names skipped the limit on joins

Found by a model that followed other testers' leads. Four of eight validators were drained and started again under their names. The roster of four took all of them within 30 blocks, where the manual allows one.

**Cause.** Rule version 2 exempts every name with a departed entry, since the entry does not say whether its node was evicted or drained.

**Fix.** A released rule cannot change, but a proposer may leave a request out. Each engine remembers the names whose leaves it has committed or replayed from its log, and as proposer counts their joins,
undecided ones too, together with the limited requests. Three runs on real processes then grew by one node in 30 blocks.

**Cost.** Drained names return only as fast as new ones join. No format changes.

**Tests.** `TestJoinLimitCoversDrainedNamesButNotEvictedOnes`, `TestUndecidedJoinOfADrainedNameCountsAgainstTheLimit`, `TestDrainedNodesRejoinWithinTheRateLimit` and its variant `AfterARestart`.

**What that left.** A proposer that started from a snapshot taken after the drain does not know of it. In the simulator, a returned node became the proposer and admitted the fourth after 27 blocks, so that story returns two.
Treating every unknown departure as a drain would bring back the [slow return after evictions](../membership.md#evicted-nodes-that-return), which cost a quorum. Safety does not rest on the limit.

**Second fix.** The chain's format has since got a list of the evicted names, for the archive set. So the limit is now a rule of that format: only a listed
name is exempt, or one that departed before the list begins. That replaces the proposer's memory, 81 lines, and with it the cause of [a stall](bug-voided-leave-blocks-roster.md), whose
test now executes a real leave and a recovery. `TestJoinLimitCoversNamesDrainedBeforeTheProposerStarted` passes, and `TestOnlyEvictedNamesReturnOutsideTheLimit` is new.

**That fix broke release 4's chains.** A model that tested the upgrade saw that it changed the execution of a released format: a block of release 4 that admitted several drained names became invalid.
The rule is again that of release 4. The proposer enforces the limit, and now reads the drained names from the chain's list instead of its memory. After a start from a snapshot it counts every join
that is still pending there, which can delay a request by up to 32 blocks. `TestBlockMayAdmitDrainedNamesBeyondTheLimit` and `TestProposerThatStartsAfterTheJoinOfADrainedNameCountsIt` replace the last test.
