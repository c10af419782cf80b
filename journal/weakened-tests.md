# A review of the tests that had been weakened

A model that read the history listed the changes that loosened a test or a checker. Another, which had written none of them, restored each or judged it.

## Restored

| Change | Result |
| --- | --- |
| fb3a1f0: one link delay in the log excused every mismatch in `OneVerdict…` | Weaker. Restored in the [second pass](#second-pass). `TestNodesKeepServingThroughSnapshotsAndIdleness` makes the same demand on the simulator's clock |
| `chaos` and `churn` checked P3 only at the default depth with one proposer | Not needed, and removed. No transfer was late in 2,900 runs of `chaos` and 500 of `churn` |
| a324d71: `overload` gave a validator a third of a core, not a quarter | Restored, and it had hidden a failure: see below. Ten seeds with 10 to 20 validators pass |
| 924cc88: the stream outage had 30 validators, not 60 | Restored; it passes |
| 7ef966d: 4,800 waiting transfers, not 5,000 | 5,000 again. A node's share for one account is a deliberate cap with a test of its own, so the last batch enters through a second node |
| 1bd27e7: the planted reservation bug met only a unit test | Weaker, though the old test caught it only by a race. `TestResyncWaitsForAReservedArchive` forces the order of two real commands, and must catch it too |
| 1b97f83: the store left the race detector | Restored; it passes in 43 s |
| `ResubmissionKeepsItsOutcome` ignored a loser's `already_known` on other nodes and after restarts | It must now be false in a process's first answer, and true in the next |

## Open, with an expected failure

| Change | What it hid |
| --- | --- |
| a324d71 | With three racing proposers, 2 of 150 `overload` seeds miss the 30 s for the backlog. After 8 s at 20,000 transfers/s, six validators needed under 30, 34, 41 and 60 s; with one proposer, 13 to 17 s. Every transfer got its answer. We did not find where the race loses that capacity, and tried no fix. `TestRacingProposersAnswerTheBacklogOfLongBurstsInTime` |
| 862e2c6: a restored node counts among the stopped fifth | Without it, 3 of 2,000 seeds stall, all with five validators. One is paused and one loses its key, so three keys remain of a quorum of four until the paused one returns. Admitting the new key needs that quorum, and a smaller one would let an old disk fork the chain. `TestChainSurvivesAnOldDiskBesideAPausedFifth` |

## Confirmed

| Change | Why it stands |
| --- | --- |
| The 60 s for recovery grow while joins and leaves are accepted | The documented rate limit can need more. The wait is bounded, and ends after 10 s without such a change. 500 `churn` seeds also pass without it |
| `chaos` checks P3 only after recovery, at 40 transfers/s | Its faults exceed P3's conditions. `heal` checks from the instant of healing, and `sickness` throughout. None checks P3 at the reference load |
| b6c660a: equal round trips in the slowdown test | The planted delay and the threshold are the same. It no longer shows that the proposers' sites alone cause no false regression |
| 0ab7f03: the demo sends for 5 s | A default of the product. Its test sets its own duration |
| The end-to-end and scenario tests only log latency | A limit on a shared machine fails by chance. The simulator, one rehearsal under `mutation` and the fault scripts enforce it |
| promises.py sends timed transfers around faulty links | Those nodes are the fifth that is not connected. `sickness` sends through them |
| checkpoints.py ignores P3 | It kills every node repeatedly, at four times the reference load |

## Gaps

- **A flood** had no timed check. `TestFloodOfOneAccountDelaysNoOtherBeyondP3` adds one in the simulator: the slowest other transfer took 0.7 to 1.4 s in six seeds.
  That needs a client with its own connection, which the node reads first. Sharing the flood's Pool took 10 s, and queueing behind its unread input 4 s.
- scale.py still misses a node that is killed for memory outside its pause phase. It needs many machines, so we left it unchanged.
- The simulator still has no state sync, memory, handshakes or `recover`.

## Planted bugs and the error bound

Every planted bug is caught. One no longer found its source text, and was updated. promises.py, with 20 validators at 400 transfers/s, built its faulty release, saw four nodes diverge, and passed its 28 checks.

Two assumptions of the error bound now have tests, and both hold. `TestSecondFirstRoundAtMostDoublesAFactorsMean` enumerates the draws of a peer on an old disk, in a roster of ten.
`TestErrorRateIsBelowEpsilonWhenLocksSpreadThroughFirstRounds` models a race without its tree: 0.17 to 0.27% of the tests err at ε = 0.05. Its answers arrive in random order, so it says nothing about an adversarial one.

## Second pass

Models that read the fixes judged seven more changes weaker than the originals. A model that had written none of them changed each.

| Test | Weakness | Now |
| --- | --- | --- |
| `UnchangedReleasePassesTheUpgrade`, `CompareFlagsASlowdownOnly` | A measured stall of the machine excused late answers | The original assertions: exit status 0. The three compared runs stay simultaneous |
| `OneVerdict…` | Stalls and logged link delays excused a verdict | The original assertion: `serving` at every poll. It passed 30 of 30 runs beside three other suites on four cores. It runs before the parallel tests |
| `StallOverASignature…` | It waited 20 simulated minutes for the stall | 30 s again. With a restart onto the faulty release, 4 of 30 seeds had not stalled by then. The test now changes the release in place, so that the proposer keeps its term, and 40 of 40 seeds pass |
| The planted sampling bug | Only a unit test caught it | The simulator's checker must catch it too, in `TestBackersJustBelowAQuorumWaitForASlowDisk`. It does in each of the five seeds. A partition did not show it, and neither did 30 validators with four paused |
| `PeerWithAnotherProtocolVersionIsNamed` | It sent its datagram again after a stall | One datagram. The probe that confirms it has the test's timeout. The sender must be a known peer, because a stranger's datagram must not raise the warning |
| `ResubmissionKeepsItsOutcome` | After a retry, a loser could have either `already_known` | One value in every answer. Each transfer is first sent alone, so the retry of another does not repeat the loser |

## Third pass

Models that read the history named ten tests as weaker than their first versions. A model that had written none of them judged each.

| Test | Weakness | Now |
| --- | --- | --- |
| `CompareFlagsASlowdownOnly` | Simultaneous runs did not show that two successive ones, as users make them, compare as equal | Both: a simultaneous run must compare as equal, and successive ones may only have [an inconclusive rise of CPU time](bugs/bug-compare-blames-slower-machine.md) |
| `BackfillServesNoVersion1Outcome…` | It calls the second check itself, so nothing showed that a node does | `TestArchiveChecksTheVersion1BlocksThatItBackfillsLater` runs whole nodes |
| `DownCancelsTheCommands…` | No command met the stop at its first request any more | `TestDownCancelsACommandThatHasNotObservedTheHost`, with ages that differ by an hour |
| `DrainOfAllHolders…` | The drain only had to start a copy | It must also finish, both when repeated and within one command |
| `StallOverASignature…` | No validator restarted onto the faulty release | `…IsReportedAfterAnUpgrade` restarts them, and has the original 30 s |
| `CopiedDisksWaitFor…` | It erases the witnesses' receipts | That keeps its original case, in which they had none. With receipts the five nodes stall, which is a known issue. Its expected failure now requires that cause, and otherwise the original assertion |
| Audit's fake network | Drained nodes stopped answering, because its roster kept them | They answer again and leave the roster; a second test has them exit. Paused and stopped nodes stay silent, as real ones do |
| `StartKeepsManuallyRetiredArchives` | It creates the `archives` file, without which the edit is still dropped | Unchanged. The mock lacks a file that a real node writes once it knows a name to retire. Keeping the list without it would retire a returned archive node |
| `PeerWithAnotherProtocolVersionIsNamed` | The sender is a known peer | Unchanged. The original asserted [a bug](bugs/bug-forged-version-warning.md). It has one datagram and the same deadline |
| The planted sampling bug | `TestChaosWithFixedRoster` no longer catches it | Unchanged. The same checker catches it with the same message in a story, and `TestChaosWithRosterChanges` also fails. Which seeds do changes with the engine's timing, so CI does not rely on them |

An expected failure could also pass for another reason than its known issue. Those that took any error, stall or delay now require the cause, or bound the delay.
Two tests of a fork had stopped at the stale read before it, and now run until the fork. `release1-recover` still only reads the format versions, since the tests have no binary of release 1.

## Tests that had never failed

We undid the essential lines of the fixes whose tests nobody had seen fail. Three gaps showed.

| Undone | Gap | Now |
| --- | --- | --- |
| The next engine adopts pending transfers | `TestPendingTransferOutlivesItsEngine` passed, since the transfer was accepted anyway | It also asks the new engine, before the partition ends |
| `recover` waits for scheduled joins | Only the predicate had a test | `TestRecoverWaitsUntilScheduledJoinsAreInForce` |
| A drain begins the delegation | Only the forwarder had a test | `TestWaitingTransferOutlivesTheDrainOfItsNode`. The same call in a shutdown has none |

## Fourth pass

A model that had written none of these changes judged each.

| Change | Verdict |
| --- | --- |
| 16f0792: audit's backlog rule, and the prompt answers in its test cases | Stricter than before: it only adds a condition. The former passing case now must fail, and passes with the prompt answers. Removing any of the three conditions fails a case. Nothing caught mixing up two faults, so we added "after an earlier fault" |
| ec53acb: `KilledLauncher…` repeats its set-up | Stricter. It repeats only after an `up` that had exited 0, which tested no kill. The assertions run once |
| c8f6f64: `RecoverMovesNoNode…` expects a promotion instead of a refusal | It follows the fix, and fails without the history check. But no test showed any more that `recover` stops when that check fails. `TestNoNodeMovesAfterAFailedHistoryCheck` does |
| c8f6f64: five expected failures became assertions | As strict, by reading. `UpgradeBehindAnOlderAgent…` now has a live archive node and two refusals. Its former case, a dead archive node, rests on a unit test of the binary's hash |
| c8f6f64: the two tests of destroyed nodes | As strict, by reading: they gain a writable host and two narrower assertions |
| b2cf798, c114b2a | They only add tests and assertions |

## Fifth pass

A model that had written none of these changes judged each, by reading.

| Change | Verdict |
| --- | --- |
| a266de1: `NoEpochStartsUncheckedWithAgentsOfRelease2` matches other words | As strict. It requires the same refusal by its remedy, and now also forbids the advice that did not work |
| 5a92db1 (documented in e4e8e4f, which changes no test): `DownLogsWhichNodesHadAlreadyExited` has a third, paused node | Stricter. The former assertion stands, and two are added |
| 5a92db1: `RecoveryReplacesTheRecordedHeight` | As strict. The expected record gains the new field, as 0 |
| 93963b4 | It only adds tests, and one case to `BacklogInNonceOrder` |
| e8f73bd: `forwardAndAcknowledge` answers a delegated batch with `DelegatedHeight` | As strict. The mock now answers as `admitTransfers` does. The former answer would pose as release 2, which gets no waiting transfers, so the assertions that nothing is sent could have passed for that reason |

## The simulator's receipts and excuses

A model that read the history judged four tests weaker than in release 2. A model that had written none of them changed each.

| Test | Weakness | Now | What it hid |
| --- | --- | --- | --- |
| The simulator's crash | It kept the latest receipts | They are written every 100 ms and synced every 5 s and at a stop. A crash is a kill or a power loss, and a copy of a disk has only the synced ones | No wrong answer in 25,500 runs of `chaos` and `churn`. Beyond the fault model, a restored quorum [forks](bugs/bug-restarted-witness.md) if its only witness lost power just after the snapshots, and not if that was only killed. `restoreTwoOfSix` now kills its nodes, since its stories need the witnesses' receipts |
| `needsRecover` | An abstaining old disk counted as a lost key | It does not. Release 2 replaced such a key at once, so its checker excused the same faults | Seven of those runs stall, in rosters of 5 to 51, and all seven pass with the former excuse. `TestChainSurvivesADiskLossWhileAnOldDiskAbstains` is the expected failure. The [rules for case 4](bugs/bug-disk-loss-during-roster-change.md#what-is-left) fail here for the same reasons |
| `RacersThatAllCannotRelayMakeRoom` | Any racer could be demoted | It names one by the documented rule: the first whose acknowledgement the backup has missed, or else the first. Always demoting the first, or the last, fails it | Nothing. The original expectation, the first racer, is wrong in 12 of 60 seeds, and the racer of the backup's site in 8. But 1 seed in 100 misses 2 s, which the README did not say: `late-if-no-racer-can-relay`. We tried no fix |
| `PeerWithAnotherProtocolVersionIsNamed` | The probe had 15 s | The real timeout, on a clock that stands still while the process does | Nothing. A probe of 2.3 s fails it. It passed 30 runs with the race detector, beside 16 busy loops on four cores and with six suspensions of 3 s |

`TestRewinderProvesExactlyTheRightOutcomes` is stricter than in release 2, by reading: it keeps the roster of one, and also requires proofs at roster changes and below a corrected outcome.
`TestResubmissionKeepsItsOutcome` took either `already_known` for the loser in a restarted node's first batch. It must now be false unless that batch was retried, which none was in 12 runs.

## The tests that changed after 6d35e26

| Change | Result |
| --- | --- |
| The test of `drain-drops-waiting-transfers` asserted the drop, and the entry left the README | Only the documents had changed. The entry and its expected failure are back |
| The test of `recreated-node-awaits-unused-epoch` was deleted with the wait | Restored with both cases; it passes |
| The rollback to release 2 was deleted, and with it a rolling upgrade and rollback under load that kept every answer and key | Restored between two names of this build |
| `audit`'s test of an unlisted evicted holder became one of an unlisted archive node | Weaker, and it hid a false P1 violation. `audit` now takes evictions from the blocks that it replays. It still misses one below the last missing block |
| Both `audit-misses-*` fixtures gained evidence | Justified: the old ones equal cases that must fail, and remain as controls. But the split was judged by the roster's final size, so growth from 5 to 15 brought the false P3 violation back. The size at the block's time now counts too |
| `RacersThatAllCannotRelay…` runs 123 seeds, not up to 1,000 | Kept: its limit fell from 2,750 to 2,000 ms, and it includes the four seeds known to have been late |
| The drain of a cut-off node may wait 20 s for decided transfers | Kept: that node cannot learn their outcomes, and the test now requires the drain to end without a kill |

## The tests of speed, accounts and the whole system

A model that had written none of these changes judged each.

| Change | Verdict |
| --- | --- |
| The simulator exempted every transfer of a rotating or opened account from P3 | Weaker than the promise, and restored. Only a transfer whose key was not in force, or was refused, is exempt. 300 seeds of `accounts` pass |
| 93558bc5: a relay sends up to 39 chunks, not 26 | Stricter in bytes, since chunks are half as large. The busiest sends 33 |
| 93558bc5: under half of the relays are loaded, not under a fifth | Weaker. Eight trees need 315 relays where 165 machines have spare CPU, so the former share cannot hold. The test now also requires that over 95% of those relay; 162 do |
| f1e189c1: the simulator's client resends through a productive node | It stands. The Pool has the same rule, in `rankStreams` and `findOtherStream`. A client without that rule can miss P3 if a fifth of the nodes cannot forward |
| daaeb974, 0f98ea92: `upgradeAtUndecidedBlock` waits for few holders, and drops unsynced copies | As strict. The assertions are the same, and a new one checks the set-up. With more holders, the validators that start can be no quorum |
| 9e7cdea7, a6b434b4: upgrade.py gives the old node a configuration and a credential that it can read | As strict. It still requires the refusal of the data by its text, and that no file changes. Nothing checks the refusal of the new configuration itself |
| 782140eb: the lenient release's patch | As strict. Only the patched text changed |
| 05d79c23 dropped the bound on resends under a lasting overload | Weaker, and 9ce15264 had already restored it |
| sim/reference.go | Stricter. The rules for payments are unchanged, and it adds checks of keys, receivers and opened indexes |
| 994a2994: `audit` passes a forgery in a block that another replaced | It stands, since P2 is about the accepted chain. A forgery at a height whose block is unknown still fails |
| The system test left out two known issues | Both are fixed, and their tests are ordinary ones |
| Its quarantine counts as a copy | Weaker by itself, but each archive node must serve those blocks again. That check found [a bug](bugs/bug-drain-leaves-quarantined-blocks.md) |
| Its recovery may drop a disk whose agent is down from the start, and a forced resync a last copy | Both stand, as documented |
| Its damaged label excused exits in later episodes, and any endangered block excused `pruned` | Weaker. An exit for lack of space now always fails, and `pruned` also needs a `discard`. The label still excuses other exits |
| Its other changes after 9ce15264~60 | Stricter: they add checks, or narrow an excuse |

## The tests that changed after fda7aa73

The same model judged these by reading. It wrote the changes to the system test, which [its entry](system-test.md#widening-by-kind) lists, and does not judge those.

| Change | Verdict |
| --- | --- |
| Four expected failures became assertions | As strict or stricter. The clone must now also exit, and a drained node's logged block must reach an archive node |
| The tests of the receiver's key | They follow the new rule, and add refusals. A transfer with a wrong key gets 422 where any key got 400, and a replaced key no longer names a receiver |
| `TestFeeExampleRollsOutUnderLoad` | Stricter: it adds a check of the rule version in the status |
| `TestMemberWhoseLeaveWasVoidedBlocksNoChange` and the tests of two other functions were deleted | Each went with the code that it tested |
| The fault scripts allow 65,536 pooled transfers, not 32,768 | Looser, but the gauge adds two pools, and the simulator already had that bound. The scripts no longer notice one pool that exceeds its own |
| promises.py excuses a stream's end if the node has not served since it was catching up or draining | Looser than the last heartbeat alone. It stands, since the excuse ends with the next `serving` |
| It compares blocks by a hash of their transfers, and checks pending rows separately | As strict. Each check still has a mutation that it must detect |
| Its `--stalls last` lets each backlog drain | The default is unchanged. A run with it does not show faults during a backlog |
| account_changes.py accepts `pool_full` | It stands: a documented refusal, which makes no claim about the chain |
| The other changes | Renames, new parameters and added cases |

## A second reading of the promise check's last changes

A model that had written none of these judged them by reading, and did not run the scripts.

| Change | Verdict |
| --- | --- |
| 14b34343, 4248f143: `may_end_early` | Less strict than the last heartbeat alone, and justified. A node abandons its waiters when it stops serving reads, but can write another health before it ends the stream, so the old rule refused a correct node. 14b34343 also excused a node that had served again, and 4248f143 removed that. What remains excused is a stream that ends at a `stalled` or `lagging` node after an earlier catch-up. Its answers are still checked |
| b6e7fe04: account_changes.py accepts `pool_full` | Less strict. The code is documented, and each transaction still needs a final answer in time. But the script accepts it at any moment, so its own run at 1,000 transfers/s no longer detects a needless refusal. Accepting it only during a stall and its backlog would be as strict |
| b6e7fe04: the backlog is read from the replay's progress lines | No assertion or limit changes, and the count is better, since it includes the client's queue. The wait is up to 10 s longer, so with `--stalls last` the next stall meets a quieter network. A log without such lines ends the wait at once, which excuses nothing |

## The fee rehearsal, and the receiver's key

A model that had written neither change judged them by reading, and did not run the tests.

| Change | Verdict |
| --- | --- |
| 3e821e4e: `TestFeeExampleIsRehearsed` accepts a wrong `insufficient_funds` as well as a wrong balance | Slightly less strict, and justified. The failed run had detected the overcharge, with 350 violations of P2, but lists only the first ten. The test still requires exit status 1, a violation of P2 with a symptom of the fee, and a pass of the run that declares the fee. A run in which the rejections come first no longer shows that the comparison of balances detects the fee |
| 934062c6: the Go and SDK tests of the receiver's key | As strict or stricter. The expected failure became assertions on three chains. The one case that is no longer malformed, a key in a transfer to another account, is now required to be refused by the API, execution and the audit. One pattern in execution accepts the new error for every case, but each block must still be refused |

## Excuses that followed a failure

A model that had written none of these judged each against the fault model. [The batches](system-test-batches.md#after-the-speed-work) ran the stricter checks.

| Excuse | Verdict | Now |
| --- | --- | --- |
| The system test had no P3 check beside a slow link, `fault partition`, `fault slow`, an impaired minority or a bare quorum | Weaker than the promise: such a node counts among the 20%, and must delay nobody else | Only the affected nodes count as down. No transfer was late |
| Its forced resync of a diverged node may remove a last copy | Justified only if the unforced command refuses, which the test never tried | It forces the resync, and excuses those blocks, only after that has failed |
| A drained node's log is no copy (41c1a502) | Outdated: it covered a bug that has been fixed, and let the test discard those blocks | It is a copy again, so an archive node must get its blocks |
| A recovery may drop a disk whose agent is down | Outdated: `recover` now refuses that | Only a host that `--destroyed` names is excused |
| A block without a proof may be discarded (20ca0614) | Justified. It needs the loss of the span's last block and of every ID list, and the refusal of `adopt-history`. Serving it could be a wrong answer | Unchanged |
| The episodes draw no clone | A gap, and no excuse. `TestCloneDoesNotTakeTheAddressOfARunningNode` is an ordinary test, and `return-replaced-host` starts a second process of a name | Unchanged |
| Any restored directory justified `recover --keep` (977d53f0) | Wider than its cause | An archive node must have run on a copied history |
| An unused copy was no node from the start of a `host remove` (a4176b62) | Wider than its cause | Only once the removal has deleted the copy that ran |
| The data-loss test does not protect a log's blocks below its snapshot | Justified, since nothing counts those as copies. But the checker still lets one hide the removal of the last real copy, and then excuses its own deletion | Unchanged. [A stricter check](random-data-loss.md#a-stricter-check-of-last-copies) has run too few seeds |
| A fork that stalls below the answered height need not give `chain_replaced` (398fff0d, 2be074af) | Justified, by reading. A restored quorum is beyond the fault model, and a node below a position's height cannot refute it. The test requires the stall, no confirmed answer, and the refutation at the node's own height | Unchanged |
| The simulator's client resends through a productive node (f1e189c1) | Justified, by reading: `findOtherStream` has that rule, and the system test times the real `Pool`. Nothing times the Python and TypeScript clients beside nodes that cannot forward | Unchanged |
| The family `verdicts` changes the build of repaired machines | Not justified: the stall that it avoids is within the fault model. It hides nothing only because `backed-forgery-beside-lost-key` has an expected failure | Unchanged. It must go when that bug is fixed |
| `MaxTakeoverTime` rose from 700 to 900 ms (e7d80a27) | A change of the product. The test's assertions are those of its first commit, and include the latency | Unchanged |
| The rollback to release 2 was deleted | Justified. `TestRelease4AgreesWithThisBuildDuringAnUpgradeAndARollback` does the same under load, with the release to which a rollback is supported | Unchanged |
| `RacersThatAllCannotRelayDelayNoTransfer` runs 123 seeds | Justified by its cost. Seeds 1 to 1,000 pass, in 95 s of one core | Unchanged |
| The end-to-end tests only log latency | Justified on a shared machine. The system test enforces P3 on the same programs in virtual time, but counts no CPU time | Unchanged |

## `TestCompareFlagsASlowdownOnly` after c691961c

A model that had written none of 5e312a58, b6d2a405 and c691961c compared the test with that of fda7aa73, by reading. It is as strict, apart from the rise of CPU time that the [third pass](#third-pass) allows.

| Assertion of fda7aa73 | Now |
| --- | --- |
| The scenario, its limits, the planted delay and the threshold | Unchanged |
| Two successive runs give status 0 | They have the machine to themselves, as then. The test forbids every cause of another status in `Compare` but an inconclusive row of CPU time. It allows that row whatever its explanation, and does not check the status itself. A simultaneous pair must give status 0, which is new |
| The slow release gives status 1 and a regression of p50 | The same assertion, on simultaneous runs. Latency has no control, so the verdict takes the same path. Both runs share their contention, which does not favor the verdict |

## The needless recovery, and superseded copies

A model that had written neither change judged them.

| Change | Verdict |
| --- | --- |
| 2ee06ae8, 17d487fc: `runNeedlessRecovery` may pass `--keep` | Slightly less strict, and justified, by reading. Only a forced recovery after dropped blocks differs, where the old test failed on a correct refusal. The plain command still runs first, and on a healthy network must succeed or list two branches that can be kept. Two gaps remain in that case: nothing checks that one listed branch is the dropped one, and the first attempt is never interrupted |
| 9b30cba5: `trackSupersededCopies` | Less strict, and tightened. Any loss of a node's record during a removal, even a failed one, excluded its other copies. Now the node must have drained before its record was deleted, which a model other than 9b30cba5's author added, and no third has checked. Seed 700224 passes 8 of 8 runs, and fails 4 of 4 without the exclusion. Seeds 1 to 48 of `add,remove-host,return-replaced-host` pass |
