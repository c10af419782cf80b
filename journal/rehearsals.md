# Rehearsals: the scenario format, the verdict and the comparison

The question is whether a release is safe to ship. A rehearsal must fail for a bad release, pass for a good one, and say why.
All figures are from one 32-core AMD EPYC virtual machine that other work shared, so each comes with the load average.

## The timeline

| Option | Why not, or why |
| --- | --- |
| Absolute times only | An upgrade's length is unknown beforehand: 27 s at 6 validators, 81 s at 100. The rollback would overlap it or wait idle. |
| A sequence only | It cannot express a pause during churn, or two partitions at once. |
| A sequence, with an optional `at` (chosen) | Both. A step is also a phase, so limits and `compare` refer to names and not to times. |

For the same reason a generated load has no fixed length: it ends with the timeline.

The file is decoded from the YAML syntax tree and not into structs. Struct decoding has a line for type errors only; a release that
is not declared, or a node that does not exist, needs the line after the whole file is read. The launcher's own `Validate` methods
run after each key, so their limits are stated once and still get the key's line. The fuzzer ran 51,000 inputs without a finding.

## What fails a run

The audit alone is not enough. It exempts from P3 any time in which it infers that nodes were down, so a release that *crashes* passes
it. The monitor therefore notes every change of a process ID and fails the run if no recorded stop, kill or drain explains it. That
also catches a crash that an agent repairs between two samples.

The first power-loss run passed with P3 checked on only 1,407 of 19,515 transfers. A timed kill starts the nodes again without waiting
for them, and the audit then assumed 30 s of start-up. Having the monitor record when each process first served raised that to 9,772 of
19,548. The audit now counts a node as up from its first answer, which helps outside rehearsals too, so the monitor's version was removed:
9,809 of 19,492. The rest are sent with a site or all nodes down, or just after.

## Telling a slower release from noise

Four runs of `steady-load.yaml` on one release alternated with three on a release that sleeps 40 ms before each log commit (6 validators,
1,000 transfers/s, load average 45 to 110).

| Release | p50 of each run, ms | p99 | Slowest |
| --- | --- | --- | --- |
| Unchanged | 156, 154, 152, 159 | 232, 235, 237, 238 | 261, 277, 294, 284 |
| Slow | 317, 317, 320 | 492, 402, 645 | 627, 480, 782 |

The slow release's p99 differs by 60% from run to run, so a ratio of two p99 values would flag a release against itself. The p99 rule
instead needs three seconds that are worse than the other run's worst.

The first guess was that a second's p50 is steady, with noise only from the machine. It is not: it alternates between about 148 and
173 ms in stretches of 6 or 7 s, which fits the proposer moving between sites (inferred, not traced). The seconds are therefore not
independent, and a rank test over them would be overconfident. The table cuts the runs into windows, and applies the p50 rule to every
pair of windows from different runs.

| Window | Largest ratio within one release | False alarms at 10% | 20% | 30% | Slow release flagged, at each of these |
| --- | --- | --- | --- | --- | --- |
| 5 s | 1.22 | 82 of 432 | 5 | 0 | 432 of 432 |
| 10 s | 1.18 | 0 of 108 | 0 | 0 | 108 of 108 |
| 30 s | 1.03 | 0 of 12 | 0 | 0 | 12 of 12 |

Chosen: 20%, and 30% for a phase under 20 s. With that, `compare` flagged 0 of the 12 ordered pairs of one release, and 12 of 12 against
the slow one. Second runs of the pause, partition, power-loss and upgrade examples, which were not used to choose the thresholds, gave 0
false alarms in 8 ordered pairs, although one run of each pair had 2 cores and the other 32. The CPU and memory thresholds are
guesses that no planted regression has tested.

A limit: the quartile rule misses a phase that is slow for only part of its length. With the slow release as the candidate of
`rolling-upgrade.yaml`, it flagged `upgrade` (160 to 265 ms) and `on the candidate` (152 to 320 ms), but not `rollback` (241 ms) or the
whole run (243 ms). So a scenario should hold each release for a phase of its own.

## The planted ledger bug

Built with `go build -overlay`: the receiver gets one unit too few when the amount is a multiple of 7. In `rolling-upgrade.yaml` the
first upgraded validator diverged while replaying its own log, and the step failed after 1 s. The other five answered all 8,451 transfers,
the slowest conflict-free one in 302 ms.

In the smaller run of the test, the node was upgraded before any block carried a digest that the bug affects. The audit caught it serving
a wrong balance at height 33, before it stopped at height 34. A digest is checked 32 blocks late, so a bad release can answer reads
wrongly for that long.

## 100 validators: one failed attempt

`snownet run examples/scenarios/rolling-upgrade.yaml --nodes 100 --rate 2000 --timeout 220s`

| Phase | Length | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| baseline | 10 s | 536 ms | 1,004 ms | 1,075 ms |
| upgrade | 81 s | 736 ms | 2,144 ms | 3,407 ms |
| on the candidate | 10 s | 3,236 ms | 7,631 ms | 8,256 ms |
| rollback, ended by the timeout at its last batch | 112 s | 2,646 ms | 12,870 ms | 15,387 ms |

It failed the 2 s limit, and the timeout also ended the audit before its verdict. The load average rose from 153 to 479 during the run.
Each validator got 0.08 cores, the generator sent 1% of the transfers over 9.9 s late, and latency was far over the limit in the phase
that restarts nothing. That points at the machine, but does not show that the upgrade meets the limit on an idle one. No node diverged or
crashed, and all 427,717 transfers got a final answer. At 10 validators the same scenario passed with a slowest transfer of 671 ms.

The second attempt used 13 four-core machines through `--hosts`, at `7f5c87e`: p99 603 ms, slowest 995 ms, and P1, P2, P3 and P5 passed. `run` still exited 1,
because deleting the network failed on one host. The agent's supervisor, waiting for a node's lock, had created the lock file again inside the directory that was being
emptied. Renaming the directory first only narrowed the race. The lock is now the directory itself.

## The exact rules

A run fails for its nodes if: One diverges, exits by itself, logs an error, or does not serve within a minute of the end (5 s if the run has already failed), or is then paused although no command paused it. Faults that the timeline leaves in place excuse the other nodes only if they cost the quorum; a node that is then not `stalled`, or one that is left on a slow link and has not served since its start, gives exit status 3. One changes its key without a wipe, or is evicted before the timeout outside a drain, wipe or recovery. While a node waits to join, that timeout is [3 s](../docs/membership.md).

It fails for their disks if: A node restarts below a height that it had accepted, or keeps more than five snapshots (on one machine). An archive node prunes, or stops backfilling blocks that another archive node stores: the run waits for that at its end, until a minute passes without progress.

Resources are sampled once a second, and less often above 500 nodes or after 1,000 s. A limit on a phase without a sample is `unchecked`.
So is a latency limit that is met, if it spans a step that outlasts the trace, or that takes at least 0.5 s and gets none of its conflict-free rows.
`wait` and `wait_for` do not count as such steps. But whichever steps are running, each state in which nodes are stopped, paused, cut off or slowed down needs a row,
unless it lasts less than 0.5 s together with the adjacent such states that get none. The exit status is then 3.

The evidence for exercises is the nodes' status, and the last 2,000 log lines of up to 64 nodes and of those that churn deletes. After a failed step the load continues for 5 s.

| Metric | Regresses if it rises by | And, second by second |
| --- | --- | --- |
| p50 | 20% and 10 ms | The median rises as much, and B's lower quartile is above A's upper quartile |
| p99 | 20% and 50 ms | Three of B's seconds are that much worse than A's worst |
| CPU | 50% and 0.05 cores | As for p50 |
| Memory | 50% and 32 MiB | As for p50 |

## Runs of the examples

On three cores of a 32-core AMD EPYC virtual machine that other work shared, with up to three rehearsals or other tests beside it. Each row is one run, except the last.

| `snownet run examples/scenarios/…` | Verdict | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| `steady-load.yaml` | pass | 137 ms | 221 ms | 255 ms |
| `paused-20-percent.yaml` | pass | 135 ms | 232 ms | 410 ms |
| `site-partition.yaml` | pass | 141 ms | 8.1 s | 8.6 s, in the 8 s without a quorum |
| `power-loss.yaml` | pass | 150 ms | 5.4 s | 5.8 s, in the 5 s without a validator |
| `all-day-churn.yaml`, 45 actions in 2 min | pass | 141 ms | 244 ms | 463 ms |
| `rolling-upgrade.yaml`, 12 runs of 103 to 111 s under load | all pass | 141 to 151 ms | 243 to 257 ms | 484 to 705 ms |

Of 35 bugs that were planted in a candidate without knowledge of the checks, the upgrade missed 4 of the first 25, for which checks were then
added, and none of the next 10. It cannot see a missing fsync, a check that only a faulty peer would trigger, or a bug that needs a long chain or many nodes.

`go test -tags mutation -run 'LedgerBug|Slowdown' ./internal/verify/mutation` builds two bad releases and rehearses them:

| Release | Result |
| --- | --- |
| Credits one unit too few for some amounts | The first upgraded validator is `diverged`, the rollout stops, the others answer every transfer, and `run` exits 1. |
| Waits 40 ms before each log commit | `compare` exits 1 for a regression of p50, and 0 for two runs of one release. |

The present `rolling-upgrade.yaml` has not been run on many machines, where its 90 s timeouts may need raising. Churn has not been run for a whole day.

## Times and phases

| Wrong report | Cause | Now |
| --- | --- | --- |
| A panic at 18.9 s was "at 4.0 s" | A stack dump has no time, so it took that of the log line before it | The time of the last write to standard error |
| A kill at 3.0 s gave a failure "at 2.0 s" | The transfers in flight were scheduled in the second before | The slowest transfer's scheduled time plus the usual latency: when its answer was due |
| A limit of a phase was placed in the phase before | 2 ms were subtracted from every time, so that a step's failure stayed in its own phase | A finding about a phase names it |

The first idea for the worst phase was the highest p99. In a run with a kill at 3.0 s that names the phase *before* the kill, 3,799 ms
against 3,750 ms, because 3% of its transfers were in flight. The time at which the limit was crossed, scheduled plus 1 s, can fall
after a short fault's phase. The due time has neither problem.

## A fee without editing the auditor

| Option | Why not, or why |
| --- | --- |
| Ask the candidate for its model | An overcharge would confirm itself |
| An external model, as a command | It fits any rule, but needs a protocol and a second ledger for each change, at 50,000 transfers a second |
| Infer the fee from balances | It cannot know which fee was meant |
| A declared flat and proportional fee (chosen) | One line, and independent of the candidate. Other rules still need an edit |

With the fee of docs/rules.md at 500 transfers/s: the right release exits 0, one that charges 100 exits 1, and without the declaration the right
one exits 3. One that credits the fee without debiting it exits 1 even then, by the supply.

## The rules in detail, at `f21ef4da`

### What a run checks

| Check | Fails if |
| --- | --- |
| P1 to P5, and the load | The audit finds a violation. A transfer gets a wrong answer, or none |
| Each release | It fails a conformance check, or omits a required exercise |
| Each limit and step | A limit is exceeded. A step fails or times out |
| The nodes | One diverges, exits by itself, logs an error, loses its key or membership without a cause, or does not serve within a minute of the end |
| Their disks | A node restarts below a height that it had accepted, or keeps over five snapshots. An archive node prunes, or stops backfilling |

A failed run ends with one line for each problem, the earliest first, and with the command that repeats it. A delay is dated when the
slow transfer's answer was due. The worst phase is the one in which that was so for the slowest.

| Output | Holds |
| --- | --- |
| `report.html` | The problems, checks, phases and charts, in one file that makes no request |
| `junit.xml` | A test case for each check. Missing evidence is an error |
| `run.json` | Everything, with findings. `--json` prints it |
| `results.csv` | Every transfer's answer, about 150 bytes each |
| `logs/` | The output of commands. Unless the run passed, the last 2,000 lines of up to 20 nodes |

### Exercises

The report lists what each release was seen to do. `require: {candidate: all}`, or a list, fails a run in which it did not.

| Exercise | A node of the release |
| --- | --- |
| `run_beside_other_release`, `propose_blocks` | Voted beside another release; proposed a block |
| `write_snapshot`, `restore_snapshot`, `restore_other_release_snapshot` | Stored a snapshot; started from its own release's; from another's |
| `recover_from_crash` | Loaded its state after a `kill` |
| `use_state_sync`, `serve_state_sync` | Downloaded a snapshot; served one while every node ran this release |
| `backfill_history`, `prune_history` | Fetched older blocks; deleted its oldest |
| `join_roster`, `leave_roster` | Began to vote; was drained |

### Comparing two runs

`snownet compare RUN_A RUN_B [--html FILE]` matches phases by name, and finds large changes of latency. It exits 1 if a check fails only in B or a metric regresses.
It exits 3 if the runs differ in more than binaries, seed and machine, or if a rise is not persistent. Run both on an idle machine.

| Metric | Regresses if it rises persistently by |
| --- | --- |
| p50 | 20% and 10 ms |
| p99 | 20% and 50 ms |
| CPU | 50% and 0.05 cores |
| Memory | 50% and 32 MiB |

`--threshold 0.1` halves the percentages. A phase under 20 s gets 1.5 times them, and one under 5 s is not judged.
The [journal](rehearsals.md) has the exact rules and the measurements.
