# Do the tests of release 2's bugs fail without their fixes?

A model that had written none of the fixes disabled each with a small change to the source, and ran the tests that its entry names.
Most failed at once. These changes went unnoticed, mostly because a test covered a function but not its caller. Each test in the last column fails with its change.

| Bug | Disabled | Test |
| --- | --- | --- |
| [Dashboard](bugs/bug-dashboard-false-statements.md) | Keeping a final answer | `TestPageKeepsFinalAnswerOnlyForItsNetwork`. Its wait matched the legend instead of the grid, so it could end before the next poll |
| [Two operators](bugs/bug-two-operators.md) | The second check of a promoted leaver | `TestLeaverPromotedBeforeItsAnnouncementGetsASuccessor` |
| [History damage](bugs/bug-unnoticed-history-damage.md) | The node's scan | `TestArchiveRepairsADamagedBlockThatNoClientReads` |
| [Dials](bugs/bug-dials-exhaust-descriptors.md) | The cap in the real network | `TestDialEvictsAnAttemptAtTheDescriptorBudget` |
| [Idle connections](bugs/bug-agent-idle-connections.md) | The cap in the real agent | `TestAgentClosesTheOldestSilentConnectionAtItsLimit` |
| [Blocked write](bugs/bug-blocked-log-write.md) | The exit timeout of `node` | `TestNodeExitsAfterSIGTERMDuringABlockedRead` |
| [Early eviction](bugs/bug-verdicts-early-eviction.md) | The 3 s where no block was replayed | A new case of `TestQuorumFollowsTheChainsRoster` |
| [Backfill](bugs/bug-run-misses-backfill.md) | The wait at the end of `run` | `TestRunWaitsForAnArchiveThatDoesNotBackfill` |
| [Interrupted replay](bugs/bug-reconcile-interrupted.md) | Exit status 3 of `reconcile` | `TestReconcileExitsUncheckedIfResultsLackARow` |
| [Unlisted nodes](bugs/bug-unlisted-nodes.md) | Exit status 3 of `down` | `TestDownExitsUncheckedIfAHostWithoutListedNodesIsSilent` |
| [IP versions](bugs/bug-mixed-ip-versions-unnamed.md) | The warning in the status | `TestStatusNamesMixedIPVersionsAlthoughAPeerAnswers` |
| [Resent transfers](bugs/bug-resent-old-transfers.md) | The node's use of the budget | `TestHistorySearchWaitsForTheLookupBudget` |
| [Flapping link](bugs/bug-slow-resume-after-flapping-link.md) | The idle timeout of 2 s for downloads | `TestDownloadFromSilentHolderFailsBeforeTheSlowTimeout` |

`TestRecoverRefusesBesideAnotherRecovery` and `TestRecoverRecordsTheEpochForANodeThatCannotStart` likewise fail unless the real command
[registers](bugs/bug-concurrent-recover.md) and [announces its epoch](bugs/bug-old-epoch-resumed.md).

## Gaps

- The 600 validators of `TestPausedRelayRootsKeepP3` keep P3 without [the relay's fix](bugs/bug-relay-roots.md) too. With 2,000, one of three seeds misses it without the fix
  and keeps it with the fix. CI does not run that size. `TestRootsAndTheirReplacementsAreNotInOneFifthOfTheSlots` fails without the new choice of roots.
- CI does not run [checkpoints.py](bugs/bug-checkpoints-script.md).
