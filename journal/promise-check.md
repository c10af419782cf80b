# An independent check of the promises

`snownet audit` and `replay` share the Go SDK and their authors' assumptions with the validator. So a model that wrote none of the
product listed what the README and docs/ promise, and wrote `scripts/faults/promises.py` from those pages. It speaks HTTP from
Python, signs by the documented bytes, has its own model of the ledger, and reads neither `events.jsonl` nor a data directory.

## The promises

`check_…` is a check in `scripts/faults/promise_check/`, `Test…` a Go test, and `NAME.py` another fault script. The Go tests were
matched by name and by docs/testing.md, and not reviewed.

| Source | Promise | Covered by |
| --- | --- | --- |
| P1 | A final answer survives SIGKILL of any or all nodes | `check_final_answers`, `check_outcomes_after_restart` |
| P1 | It is on the disk first, so it survives a power loss | `TestCrashAtEveryOperation`, the simulator, [power cuts](scale-runs.md). SIGKILL cannot show it |
| P2 | One winner for each double-spend, of both kinds, across partitions too | `check_one_winner`, `check_chain_execution` |
| P2 | Every chain is a prefix of every other | `check_chains_agree` |
| P3 | Accepted within 2 s with 80% up and connected | `check_latency`, which allows 3 s to resume, as docs/audit.md does |
| P3 | Otherwise pending, never wrong, and answered in the end | `check_one_winner`, `check_final_answers` |
| P4 | A side without a quorum stalls, and resumes within 3 s | `check_minorities_stall`, `check_minorities_resume` |
| P5 | A restarted, wiped or new node reads only after catching up | `check_reads_after_start` |
| P5 | Every answer states its height, and is true at that height | `check_heights_are_stated`, `check_reads_match_their_height` |
| README | Over 55% of the roster makes progress | `check_majorities_continue` (64 to 80%), `TestChaosWithFixedRoster` |
| README | The supply is constant | `check_reads_match_their_height` |
| README | Disagreement under 1e-6 a year | Not checkable by a run. `TestErrorRateIsBelowTheBound` checks the bound at a larger ε |
| README, performance | Latency, throughput, CPU and memory at scale | Not checked here: see [scale-runs.md](scale-runs.md) |
| api | The signed bytes and the `id` | Every transfer of the run; `TestDocumentedSigningVector` |
| api | A retry at any node moves money once, and keeps status, height, reason and winner | `check_final_answers`, `check_chain_execution` |
| api | A decided transfer gets its outcome at once; 404 means undecided at that height | `check_decided_transfers_are_known` |
| api | A `pending` transfer is held until it is decided, or the node restarts or loads a snapshot | `check_pending_transfers_are_kept` |
| api | `pruned` only if no reachable node stores the outcome | `check_pruned_answers`, except at a cut-off node and during a rolling restart; `TestLookup…` |
| api | `min_height` is honored; `next_nonce` is the highest used nonce plus one | `check_requested_heights`, `check_reads_match_their_height` |
| api | A batch or stream has one result for each transfer, in order | `check_batch_results` |
| api | A batch with an invalid member submits nothing, and names it | `check_only_submitted_transfers_execute`, `check_errors` |
| api | Errors have the listed status and code; 429 and 503 have `Retry-After` | `check_errors`; 405 and the rest in `TestInvalidSubmissions` |
| api | The block stream resumes on any node | `check_chains_agree` |
| api | `/readyz` fails without a quorum; each health allows the listed calls | `check_stalled_nodes_are_not_ready`; `TestHealthGatesRequests` |
| api | Nonces are unordered; the oldest gap expires at the cap | `TestShuffledNoncesDoNotWait`, `TestLowestGapExpiresPastTheAccountCap` |
| api | At most 1,000 transfers a batch; 64 block streams; 10 s to send a request | `check_errors`; `TestBlockStreamLimit`; `TestIncompleteBodyTimesOut` |
| api | 4,096 connections; the 60 s idle timeout; a stream heartbeat every 100 ms | Not checked |
| api | The SDK's Pool fails over, and answers once | `TestPool…` |
| architecture | A full pool answers 429; pools, undecided blocks and memory are capped | `check_full_pool_refuses`, `check_caps`; `overload.py`, `soak.py` |
| consensus | At most 400 queries a second | `stop.py` |
| consensus | Safe under loss, duplication, reordering and wrong clocks | `TestChaos…`, `TestSkewedClocksJoinAndAreReported`. Not checked here |
| membership | After a pause of 1.5 s a node catches up before it reads | `check_reads_after_pause` |
| audit | A node's reads never go back in height | `check_reads_are_monotonic` |
| membership | A silent node is evicted and rejoins; a wiped one joins | The schedule waits for each, and fails after 100 s |
| membership | A minority evicts nobody; an old disk gets a new key | `minority.py`; `disks.py` |
| operations | `add` and `restart` return when the nodes vote and serve, `up` when they serve, `drain` and `down` when they have exited | `check_commands` |
| operations | `drain` refuses to cost the quorum; an archive hands over its history; a wiped archive backfills | `check_commands`, `check_archives_are_complete` |
| operations | Partitions combine, and survive a restart | `check_minorities_stall`, with a restart during the three-way partition |
| operations | Interrupted commands finish when repeated; concurrent ones are safe | `TestUpFinishes…`, `TestInterruptedFault…`, `TestConcurrent…` |
| operations | A rollout stops at a diverged node; `churn` keeps to `--max-down` | `TestRolloutStopsOnDivergenceAndRollsBack`; `churn.py` |
| storage | Torn or damaged files, a full disk, a failed fsync; `recover`; `--retention` | `TestTornAndDamagedLogs`, `TestFullDisk…`, `TestFailedSync…`; `TestRecover…`; `TestHistoryStaysWithinRetention` |
| storage | A crash during a checkpoint loses nothing; the disk stays within 1 GiB | `checkpoints.py` |
| state-sync | The time to join does not depend on the chain's length | `join.py` |
| state-sync | SIGTERM stops a node within 3 s | No test. It took 0.75 s in one trial |
| network | Only holders of the credential, on the same genesis, are peers | `TestOtherNetworksNeverJoin`, `TestInvalidDatagramsAreDroppedAndCounted` |
| deployment | Agents restart nodes; `attach` takes over | `TestSuperviseRestoresOnlyNodesThatShouldRun`, `TestAttachTakesOver` |
| replay, scenarios, dashboard | Open loop; exit statuses; `trace import` never rounds; the page is read-only | `internal/replay`, `scenario`, `trace` and `dashboard` tests |
| install | Runs on Arm and macOS | Not checked: it only compiles |

## Can the checks fail?

Every run repeats each of the 26 checks on a copy of its own record with one falsification (`mutations.py`): a transfer deleted from
the chain, a loser told `accepted`, an answer after 2.001 s, a first read one block too low, and so on. A check that misses its
falsification, or that had no case to check, fails the run.

## Runs

25 validators at 2,000 transfers/s, with `--proposers 3` unless stated, on a shared 32-core machine. Latencies are p50 / p99 / slowest in
milliseconds, for the conflict-free transfers that P3 covers. "Lag" is the recorder's own longest delay in sending them.

| Run | Commit | Seed | Load average | Transfers | Latency | Lag | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `9ec6506` | 1 | 31 to 177 | 169,398 | 360 / 155,395 / 159,776 | 158,803 | **Failed** `check_latency` (A) and `check_commands` (B). `check_reads_after_start` missed its falsification (C) |
| 2 | `533719f` | 1 | 18 to 74 | 369,741 | 342 / 706 / 1,045 | 749 | **Failed** `check_commands` (B) |
| 3 | `6533955` | 2 | 93 to 183 | 337,071 | 316 / 3,445 / 4,461 | 3,451 | **Failed** `check_latency` (D), and once it was tightened, `check_pruned_answers` (E) |
| 4 | `6f11910` | 3, one proposer | 107 to 206 | 350,401 | 192 / 958 / 1,487 | 1,250 | Passed |
| 5 | `6f11910` | 2 | 10 to 27 | 337,978 | 337 / 700 / 926 | 49 | Passed |
| 6 | `1eb0723` | 4 | 3 to 8 | 341,333 | 323 / 727 / 1,153 | 58 | Passed |
| 7 | `e1cb3a9` | 5 | 9 to 21 | 333,728 | 326 / 649 / 900 | 128 | Passed |
| 8 | `31cec08` | 11 | 11 to 25 | 371,036 | 939 / 3,685 / 4,229 | 3,394 | **Failed** `check_latency` (F) |
| 9 | `31cec08` | 12 | 13 to 21 | 358,737 | 390 / 1,020 / 1,486 | 578 | Passed |
| 10 | `fd1b989` | 11 | 6 to 25 | 334,309 | 338 / 739 / 1,509 | 42 | Passed |

No run found a lost or wrong final answer, two winners, two chains or a stale read. After run 2 the schedule gained the random faults,
in place of 50 idle seconds. Without the 3 s to resume, the slowest transfer of runs 5 to 7 took 1,061, 1,529 and 1,004 ms. In runs 2 to 4 it
took 2.4 to 5.0 s; in runs 2 and 3, where we looked, most of that was lag.

Run 10 is the check after the last fixes (`1fdb0cd`, `f761051`), made once. It has run 8's seed, but the machine was about 85% idle with at most 1%
steal, and neither fix addresses the recorder's lag. So it agrees with diagnosis F, and run 8's failure stands. Its slowest transfer came during a
random partition; without the 3 s to resume, the slowest took 1,946 ms. The recorder has its own client, so the run does not exercise `f761051`.

### Faults of the system

- **E. `pruned` for an outcome that a live archive held.** Seven answers in run 3, while two of the three archive nodes were killed. A
  look-up asked three archives from the address book, where a drained one stays for 10 minutes, and so could miss the live one. It now
  asks up to 16 (`df43015`, `TestLookupReachesTheOnlyLiveArchive`). The first version of the check allowed `pruned` during any fault, and
  passed; the count in the summary gave it away.
- **A node forgets its pending transfers when it catches up from a snapshot.** Found by a separate trial, since no cut in the schedule is
  that long: 7 validators, a snapshot every 128 blocks. After a cut of 10 s the transfer was accepted. After 37 s the node replaced its
  engine, and answered 503 and then 404. No answer is wrong, and a client has to handle the same after a crash, so we corrected
  docs/api.md and left the node as it is.

### Faults of the recorder

None of these changes touched a limit, the rate or a seed.

- **A.** It ignored the answer to a request that it had failed over from, and took its own delay for a node's silence. Once behind, it
  resent without end: 4.5 million `accepted` answers for 169,398 transfers. Now every answer counts, silence is measured against the other
  nodes' answers, and resends back off. The run's first late batches (3.0 s, just after a healed cut) were not traced separately.
- **B.** It expected drained nodes to serve after `up`, because `up` lists them.
- **C.** It checked only a process's first read, and the falsified read passed. We did not trace why. It now checks every read.
- **D.** When the three-way partition healed, it moved its whole backlog to the first ready node, got 429, and resent it, falling 4 s
  behind. Counted from its first send, no late transfer took over 1,033 ms. It now gives the other nodes 1 s to resume. Run 5 repeats
  the seed, but on a much quieter machine; run 4 passed on a busier one.
- **F, not fixed.** Run 8 shared the machine with `disks.py`, and 29,000 of 250,060 transfers were late. The recorder was saturated: in
  most 5 s intervals its median lag was over 500 ms, and a `/readyz` took it about 50 ms instead of 4. Counted from its first send, no transfer
  took over 1,490 ms; that is a diagnosis, and not P3, which counts from the scheduled time. Minutes later `vmstat` showed 20 to 45% steal,
  which the load average hides. The seed was not repeated at that commit. Run 9 was planned beforehand, but ran alone because of this, at 3 to 23% steal.

The recorder uses 70 to 90% of one core, and can still fail P3 by its own lag on a saturated machine.

## Second reading of the changed checks

By a model that wrote neither the checks nor the product.

| Change | As strict as the promise? |
| --- | --- |
| A and D, the recorder's failover | Yes. `check_latency` runs from the scheduled time to the first final answer, and reads nothing from the router, so a slower failover can only fail it. D's second of waiting begins only when no node is ready, and lies inside the 3 s to resume |
| B, drained nodes after `up` | Nearly. It took `up`'s own word for which nodes were drained, so a node that `up` mislabelled went unchecked. It now skips only those that the schedule drained |
| C, every read after a start | Yes, and stricter than before: the first read is among them |
| `e1d11c3`, the audit's unrecorded restarts | Stricter than before. An outage begins at the request of the old process's last status, and ends when the new one serves, or after 30 s |
| `TestMalformedInputIsCountedAndDropped` in `8ff818c` | No. An empty stream message had become valid, but replacing the input also dropped the empty datagram. The test now expects the datagram to be counted and the message not to be |

Two allowances remain. Both checkers give a network 3 s to resume, which P3's wording does not. And the audit counts a node that misses its
status requests as down, so a bug that hung over a fifth of the nodes would exempt itself from P3. `stop.py`, `turnover.py`, `growth.py`
and `promises.py` check the 2 s without that exemption.

The full-size check had these gaps:

| Script | What could not fail | Now |
| --- | --- | --- |
| `scale.py` | Latency in the pause. A fifth of the hosts can hold over a fifth of the nodes; the audit then exempts the whole pause, and passes | With `pause` or `churn`, every conflict-free transfer must take at most 2 s |
| | The audit also passes with P3 `unchecked` | P3 must pass |
| | The query rate and the disk were printed only | Checked against the cap and 1 GiB |
| | A node killed for its memory has no peak, or a new one | Every process must survive the pause. In the other phases restarts are expected, so the gap remains |
| `record_partition.py` | A misspelled site recorded an empty cut, which leaves P4 `unchecked` | It is refused |

With `--fault none`, `scale.py` does not know that a partition was made, so read P4's verdict in its report. The audit allows a healed node
30 s, and only `partition.py` and `promises.py` check 3 s.

## Checkpoints

The recorder's load never takes the log to the 128 MiB at which a node writes a checkpoint. `checkpoints.py` does, and relies on the
audit. One run at `1eb0723`, load average 5 to 29: 7 validators with three proposers at 20,000 transfers/s were all killed 46 times, each
time on the appearance of a checkpoint file. All 2,400,000 transfers were answered, P1, P2 and P5 passed, no node lost its key, and the
disk of a node that is not an archive peaked at 328 MiB.

## After the rewrite of the engine

The consensus engine, forwarding, ledger rules and storage were replaced, so the check was repeated by a model that wrote none of them.
The promises are those of the table above, with these changes.

| Promise | Change to the check |
| --- | --- |
| P3 has no grace period | `check_latency` covers every transfer scheduled once `fault heal` has returned, or once 80% serve again |
| A minority on a wrong ledger gives no wrong answer and delays nobody | New phase: 5 of 25 run a build that calls overdrafts accepted, and are rolled back. Every check applies to their answers. Only those processes may be `diverged`, and `check_faulty_nodes_diverge` requires it |
| A restored disk causes no wrong answer | New phase: 5 of 25, with the proposer, restart from 6 s old copies. Two get their old marks too, so only peers can tell |
| `pruned` means that no node holds the data | Stricter: any `pruned` or 410 fails, during faults too |
| `already_known` marks a repeat | New: `check_repeats_are_real` |
| A node that has to catch up ends its streams | A stream may lack answers only if its last heartbeat says so, or its node was resumed within the last second. It used to get `refused` |
| Its 503 lists what it held as `pending` | `pending` with the reason `unavailable` in a 503 does not count as a forgotten outcome. It used to be `refused`, which did not count either |

The new phases come last, so a seed draws the same earlier faults. Resends now carry `age_ms`. The last two rows accept answers that
the old checks refused, and follow the changelog. Nobody else has reviewed them yet.

Runs 14 and 15 have seed 2, and the others seed 1. All have 25 validators and 2,000 transfers/s, on six cores that other work shared. Times are in milliseconds.

| Run | Commit | Proposers | Load average | Transfers | Latency | Lag | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | `7898ae9` | 3 | 45 to 92 | 459,779 | 690 / 11,813 / 14,204 | 6,675 | **Failed** `check_latency` for 98,340 of 355,080 (G), `check_batch_results` and `check_decided_transfers_are_known` (H), `check_faulty_nodes_diverge` (I) |
| 12 | `372989d` | 3 | 46 to 95 | 483,259 | 481 / 1,403 / 2,597 | 51 | **Failed** `check_latency` for 280 of 375,300 (J, K) |
| 13 | `342770f` | 1 | 78 to 141 | 399,670 | 163 / 377 / 1,011 | 27 | No violation. One falsification crashed (L) |
| 14 | `89628d2` | 3 | 31 to 64 | 442,305 | 439 / 1,019 / 1,980 | 23 | Passed, with 20 ms to spare after all nodes were killed |
| 15 | `4a6bb4b` | 1 | 8 to 49 | 400,257 | 156 / 354 / 1,116 | 44 | Passed |
| 16 | `0178ff5` | 3 | 5 to 33 | 420,091 | 428 / 960 / 1,424 | 484 | Passed |

Run 16 has run 12's seed and follows two changes to split races, `62482f5` and `1812baa`. The machine was also much less busy, so it does not
show that those changes fixed J or K.

No run found a lost or wrong final answer, two winners, two chains or a stale read.

- **G, the recorder.** It competed with the validators for saturated cores. It now has a core without validators, and uses uvloop and orjson. The gains
  were not measured separately.
- **H, the recorder.** 12 streams and 14 answers of nodes that had just been resumed; see the table's last two rows. The 14 were retries of transfers
  that the node had decided, so a 503's `pending` members are the unanswered ones, and not only the undecided ones.
- **I, the recorder.** It chose an archive node, which `restart` keeps for a later batch, so the node never ran the faulty release.
- **J, the system.** 260 transfers took up to 2,597 ms after 5 of 25 were killed, one of them a racing proposer. One height stayed undecided for 1.65 s while
  three more were proposed. The nodes counted about 150 round timeouts, then 39 votes in later ballots, and accepted four blocks at once. That suggests a split ballot,
  whose successor opened late. Ten such kills at 1,000 transfers/s did not reproduce it: the slowest transfer took 1,227 ms.
- **K.** One batch of 20, scheduled 0.2 s after 80% served again, took 2,026 ms. The client spent 380 ms of that on a node that was still catching up.
- **L, the recorder.** The last block held only a rejected transfer, so there was no accepted one to repeat. With an earlier block, the same record passes.

## After the last engine changes

A model that wrote none of the engine compared the schedule with the fault model again, and added five phases at its end. No limit, rate or earlier phase changed.

| Promise | Covered by |
| --- | --- |
| Any number may come back with a truncated or damaged data directory | New phase: 5 of 25, with the proposer, restart with a cut log or a wrong byte. Their logs show new keys and quarantined files |
| Packets may be lost | New phase: 1% loss at every node, with P3 in force |
| A validator with a sick link delays nobody else | Three new phases: a fifth, with the proposer, get 400 ms and 10% loss, then receive nothing, then send nothing. The recorder has no timeout for a slow node, so its timed transfers avoid those nodes |
| A wrong signature check, a sick disk or core, wrong clocks, duplicated and reordered packets | Only the simulator |
| Another encoding | Only `TestSnapshotsOfAnotherReleaseAreReplacedUnderTheSameKey` and the state-sync tests |
| One client's traffic does not delay another's accounts; the nonce window | Not by the recorder, which has no CPU to spare for a flood. `TestTransfersBeyondTheWindow…` and the API's tests check it without a time limit |
| Power loss | As before: not by SIGKILL |

The two checks that nobody had reviewed match docs/api.md. A transfer that a stream leaves unanswered, or that is `pending` in a 503, still counts in
`check_latency` and `check_one_winner`.

| Run | Commit | Seed | Proposers | Load average | Transfers | Latency | Lag | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Trial: 20 validators, 300/s, three cores | `f2a0abe` | 1 | 1 | 19 to 29 | 83,165 | 152 / 477 / 925 | 27 | Passed |
| 17 | `2baf85c` | 1 | 3 | 14 to 25 | 498,110 | 265 / 608 / 1,218 | 52 | Passed |
| 18 | `11545cb` | 2 | 1 | 17 to 45 | 461,828 | 145 / 416 / 835 | 36 | Passed |
| 19 | `11545cb` | 3 | 3 | 10 to 28 | 500,385 | 261 / 500 / 1,003 | 28 | Passed |
| 20 | `94969a6` | 4 | 3 | 3 to 17 | 504,406 | 259 / 473 / 1,603 | 48 | Passed |

Run 20 follows later changes to the race's pace. Its slowest transfer came while a fifth received nothing, and was not traced.
Runs 17 to 20 had eleven cores, against six for runs 11 to 16. Run 17 has run 12's seed, and its slowest transfer after the kill of a fifth took 1,218 ms instead of 2,597.
The extra cores may account for part of that.

## The figures in detail, at `f21ef4da`

### Every promise, without the audit

`promises.py` uses only the HTTP API and the CLI, with its own client and model of the ledger. It needs Go, the Python packages
`cryptography`, `orjson` and `uvloop`, and a binary built from the same checkout. It takes about five minutes.

```sh
scripts/faults/promises.py ./snownet records --seed 7
scripts/faults/promises.py ./snownet records --stage check    # check records/record.jsonl again
```

| | |
| --- | --- |
| Network | 25 validators with `--proposers 3`. Histories of 8 MiB and a snapshot every 256 blocks make them prune and sync |
| Clients | 2,000 transfers/s and 3% double-spends, in batches and streams, half of them with references; retries, look-ups, reads, valid and foreign positions and invalid requests at every node; a `replay` of another 1,000 transfers/s |
| Faults | A fifth paused, killed and cut off; one site cut off; halves; a three-way partition with a full pool and a restart; all killed, twice; a rolling restart; wipe, add and drain; random faults until a dead node is evicted; a fifth on a release with a wrong ledger; a fifth restored from backups; a fifth with damaged or truncated logs; 1% loss everywhere; a fifth on slow links, or cut off in one direction; every archive node killed; two backups; `down` and `up`; `restore` |
| Checks | 42, of P1 to P5, the API's and the SDK's answers, positions, the archive set, the restored network, the caps and the commands. Latency ends at a confirmed outcome. Each must also detect a falsified copy of the record |

The seed chooses the transfers, the nodes and the random faults; timing still varies. The client is one Python process on a core of its own, and its own
delay (`max_send_lag_ms`) counts as latency, so run nothing else beside it. [The journal](promise-check.md) lists each promise with its check, and every run.

With `--nodes 20 --rate 300`, [the latest runs](check-of-account-changes.md) had no wrong answer. One with `--signature-budget 5` passed all 42 checks, and one missed the 2 s while its client was 1.7 s late. These earlier runs at the default size passed the 28 that need no `replay`, position, reference, archive outage or backup. Times are in milliseconds, for the conflict-free transfers that P3 covers.

| | `--proposers 1 --seed 2` | `--proposers 3 --seed 1` | `--proposers 3 --seed 3` | `--proposers 3 --seed 4` |
| --- | --- | --- | --- | --- |
| Transfers | 461,828 | 498,110 | 500,385 | 504,406 |
| p50 / p99 | 145 / 416 | 265 / 608 | 261 / 500 | 259 / 473 |
| Slowest of the whole run | 835 | 1,218 | 1,003 | 1,603 |
| Slowest with a fifth paused, killed or cut off | 793 | 1,218 | 1,003 | 1,003 |
| Slowest after a three-way partition | 309 | 1,094 | 896 | 877 |
| Slowest with a wrong ledger, old disks or damaged logs | 564 | 663 | 530 | 552 |
| Slowest with loss, slow links or one-way cuts | 835 | 1,112 | 824 | 1,603 |

While a fifth of the nodes have a link fault, the timed transfers enter through the other nodes. The schedule has no power loss, wrong clock,
wrong signature check or flooding client. The simulator covers all four.

## At four fifths of the capacity

A model that wrote none of the product compared the requirements, the earlier docs and the new manual's README, API, access and SDK pages with the checks.
P1 to P5 are unchanged. The runs above were far below the capacity, and left out the features in this table.

| Promise | Covered by |
| --- | --- |
| P1 to P3 for millions of transfers, with verdicts in use | `promises.py --replay-rate`. `check_replay_answers` executes the replay's transfers in its own model; `check_replay_winners`, `check_replay_is_answered`, `check_verdicts_were_used` |
| A rollout between two builds | The rolling restart now moves to a second build, which takes no verdict of the first |
| A statement skips no transfer | `check_statement_pages`; in `features.py`, a whole statement from every node |
| A resumed replay pays each row once | `features.py` kills and resumes a trace every 28 s |
| A `Payer` pays once, and a follower sees each entry once | A Python and a TypeScript worker on one nonce file, killed every 7 and 8 s |
| Openings and key replacements; a transfer signs its receiver's opening key | The clients and the model of `account_changes.py`, in `features.py` |
| A token is needed, outlasts a rotation, and ends with its revocation; roles; rotated files stop working | `feature_check/access.py`, with an interrupted rotation and one beside a dead host |
| `release push` can be repeated for a host that was down | `features.py` |
| A history store is repaired | One deleted and one altered object |
| Not checked | Power loss, S3 stores, a revocation's end of open streams, a host's revocation, eight rotations, proxies, and that a backlog does not delay new transfers of the Go SDK |

### Capacity

All runs have 20 validators on three cores, unless stated. That is over the manual's four a core, and the schedule needs 20. The replay and the recorder
have a core each. The machine's other cores were busy, and all shared one disk. `--stage benchmark` measures with the recorder's 1,000 transfers/s and its reads running.

| Proposers | `benchmark` alone | Beside the recorder, its rate included |
| --- | --- | --- |
| 1 | 38,100/s. Another run gave 15,300/s, because it trusted one failed probe just after the start, which `1803fcbc` fixed | 24,900/s; later 25,900 and 23,700/s |
| 3 | 13,000/s | 7,730/s |

`features.py` has no benchmark of its own. Its rate is four fifths of the recorder's figure, although its clients differ.

### Runs

**No checked record has a lost or wrong answer, two winners, two chains or a stale read. No run at four fifths of the capacity passed.**

| Run | Commit | Proposers, transfers/s | Result |
| --- | --- | --- | --- |
| 21 | `857dfa1e` | 3, 10,400, which is over the capacity beside the recorder | **Failed** (M). 3,000 to 9,000/s after the stalls. The schedule timed out, and the record was not checked |
| 22 | `857dfa1e` | 1, 19,900 | **Failed** (M), with 33 of 46 checks passed on 8.8 million transfers. 12,000 to 17,000/s after the stalls; `restart`, a wait and `backup` timed out. Six checks had no case. See also P and Q |
| 23 | `21d06600` | 1, 20,700, `--stalls last` | **Failed** (N). `restart` and `drain` timed out. I stopped it for a newer commit, unchecked |
| 24 | `21d06600` | 3, 6,200, `--stalls last` | **Failed**, with 42 of 46: both latency checks, `check_minorities_resume` and `check_majorities_continue`. Other jobs used its cores, and the recorder lagged by up to 5.7 s. The whole schedule ran |
| 25 | `00b26cbe` | 1, 20,700, `--stalls last` | **Failed** (N), with 34 of 46 on 5.5 million transfers. The schedule timed out after the wipe, so seven checks had no case or nothing to falsify. `up` returned while a wiped node was `joining`. See also Q |
| 26 | `01477f4b` | 1, 10,000, which is two fifths of the capacity, `--stalls last` | **Failed** both latency checks, with 44 of 46 on 4.7 million transfers. The whole schedule ran. 3.7% of the timed transfers were late: up to 5.8 s in the rolling upgrade, and up to 36.7 s after the three-way partition, which I did not trace. Every other fault before the stalls kept the 2 s |

| `features.py` | Commit | Transfers/s | Result |
| --- | --- | --- | --- |
| 1 | `6de2a07c` | 5,000 | Stopped by me after no phase had begun in three minutes, probably because `npm install` had no network. An earlier start lacked `orjson` |
| 2, 3 | `6c26e06e` | 19,000; 8,000 | **Failed** (O), at 1,000 to 5,000/s for minutes. Stopped, unchecked |
| 4, 5 | `fb79b75f` | 3,000, on 10 validators | The first crashed in the script. The second failed only because it exported a key that its own client had replaced; its slowest transfer took 1,107 ms |
| 6 | `21d06600` | 18,500, on cores that other jobs used | **Failed** P3, with 466,904 transfers unanswered at the end. Every feature's answers were right, but for a documented `pool_full` that the check did not allow |
| 7 | `b6e7fe04` | 18,500 | **Failed** P3 from the second phase on, with 493,248 unanswered, and `restart` timed out. Every feature's answers were right |
| 8 | `b6e7fe04` | 8,000 | **Failed**, unchecked. All phases ran without a collapse, at a p99 of 4.3 s by the rotation beside a dead host. The replay then fell 31 s behind its schedule when another job began on its core, and the script crashed on an unsent row |

In runs 22 and 25, a fifth paused, killed or cut off, and a site cut off, kept P3 at four fifths of the capacity. The slowest transfer took 1,596 and 1,847 ms.

- **M, the system.** Three stalls within 40 s leave about 500,000 transfers unanswered. While further faults follow, the goodput stays below the offered rate, so the backlog never drains.
  One stall of 5 s at 10,400/s, without the recorder, drained in 7 s. `--stalls last` is a further schedule, and does not replace the default.
  It waits for the replay's own count of unanswered transfers to fall under a second of the load.
- **N, the system.** A rolling upgrade alone starts such a backlog. Restarted nodes replay their logs and verify signatures on the cores that the others need. No profile had a single hot spot.
- **O, the system.** Look-ups of settled nonces, for a resumed replay and for resends, took over half of the CPU time, with a fifth in TLS handshakes between peers. `91360bb1` addresses that. Run 7 has it, and accepted 7,900/s.
- **P, the recorder.** `pooled_transfers` was 33,151, but it is the sum of two queues and the documented cap is for one. The check now allows twice that cap, as the simulator does.
  Three streams ended after the heartbeats `catching_up` and `lagging`. My first correction excused any stream that had ever been `catching_up`, which a reviewing model refused. It now does so only until the node serves again.
- **Q, not traced.** An archive node's stream of the whole chain timed out after 100 s. I blamed the recorder, which read twice from that node and no longer does, but run 27 has two such timeouts.

### The repeat on the last code

`3e821e4e`, seed 41, once, with the three runs at the same time on five cores each. The capacity was not measured again. **All three failed.**
Every final answer, balance and read agreed with the chain.

| Run | Proposers, transfers/s | Result |
| --- | --- | --- |
| 27 | 1, 20,700, `--stalls last` | 33 of 46, on 7.0 million transfers, of which 1,463,506 were unanswered at the end. Unlike in runs 22 and 25, the kill of a fifth already began the backlog, and two nodes resumed late after their cut. `restart` and a wait timed out, so six checks had no case or nothing to falsify. Q again. Six streams ended without their answers or a heartbeat that explains it. For the three that I saw, the log shows their starved node `catching_up` for 70 ms |
| 28 | 3, 6,200, `--stalls last` | 44 of 46, on 3.0 million transfers and the whole schedule. 2.9% of the timed transfers were late: up to 9.6 s in the upgrade, 4.7 s in `add`, 4.3 s with 1% loss, 2.6 s with a fifth that sent nothing, 4.5 s after the halves and 16.3 s after the three-way partition |
| `features.py` 9 | 1, 18,500 | P3 failed from the second phase on, with 492,006 unanswered, and `restart` timed out. The chain has each row of the trace once, but the last resume left 3,693 of 30,000 without an answer. The other features' checks passed |

So with one proposer the faulty release, old disks, link faults and the archive outage were reached only at two fifths of the capacity, in run 26.

### Three fixes, on real processes

| Fix | Tried | Result |
| --- | --- | --- |
| The receiver's key | After a restore gave an index to another owner: the old signed transfer, a swapped and a missing key, the CLI, a trace, its resume, a `Payer`, the new owner taking the old key, and racing openings | Nobody was paid wrongly. `find_accounts` also returned the new owner, and a `Payer` could not repeat a dropped payout. Both were then changed, and not tried again |
| Logged blocks | A drained node's history deleted, every other copy destroyed, and the first `up` killed | `up` restored heights 1 to 113 from its log, and all 8,000 answers matched |
| The name claim | A clone with an empty and with a copied directory | It exited within 0.2 s, and the peer that I polled never had its address. Beside a paused original it had the address after 2.4 s, until the resume. Beside a restarting one it won the name |

## Faults at four fifths of the capacity, on `aee7ddd3`

A model ran this on a shared AMD EPYC (family 26) virtual machine: 10 validators with default settings on 4 cores, in three sites 30, 50 and 70 ms apart, and clients on 8 cores. Probes of 30 s with 3% double-spends
kept a p99 of 1 s at 70,000/s and missed it at 78,000/s. The capacity varied: 90,000/s passed for 15 s, and 72,000/s failed after 22 s. Four fresh networks each ran `replay` at **56,000/s** for 56 s, beside Python HTTP clients with
retries, conflicts, forgeries and reads. Checkers without product code compared the record with a ledger model, and with every final node's block stream and balances. They reported all five wrong records planted in each run.

- **P1, P2, API1, API8, API13 held:** 12,544,000 rows (212,661 resent) had the chain's outcome and height, none stayed pending, and each of 376,320 conflict groups had one winner. All nodes had the same 1,647 blocks. No power loss was tested.
- **P4 held:** 919 answers of cut-off nodes showed no block from after the cut. All nodes served within 2.9 s of a heal.
- **P5, API2, API4, API11, API14's `Retry-After` and API15's supply held** on 42,661 HTTP sends and 47,316 reads, of which 39,704 got 200. None of 2,294 reads within 10 s of a start or resume was stale. None of 220 forgeries entered a block.
- **P3 held in each fault that left 80% up:** 0 of 9,759,793 conflict-free transfers took over 2 s, by `replay`'s clock. Each fault ran once. Kills, pauses, partitions and the wipe lasted 5 s, and the figures include the recovery.

| Fault | Slowest, ms | Over 2 s |
| --- | --- | --- |
| Proposer killed; with a second node | 1,039; 914 | 0; 0 |
| Proposer paused; with a second node | 912; 1,383 | 0; 0 |
| Proposer partitioned; with a second node | 1,288; 1,594 | 0; 0 |
| Proposer wiped | 1,312 | 0 |
| Rolling upgrade to a copy of the same build | 656 | 0 |
| Two nodes added; proposer drained | 848; 408 | 0; 0 |

**P3 failed after the quorum was lost** (`late-on-saturated-cores`). After a 5 s partition into halves healed, 146,883 transfers took over 2 s, up to 9.3 s; these include the stall's backlog. All nodes were then killed for 5 s.
The backlog did not drain before the load ended: 1,901,893 were late in all, up to 33.9 s, among them transfers scheduled with all nodes serving.

Three runs at 48,000/s, with faults that left 80% up, had no late transfer (9,360,000 rows, slowest 1,239 ms). At 72,000/s, which is about the capacity, the slowest took 8.7 s after the proposer's partition, 27 s in an upgrade,
37 s with `add` and `drain` (that record was not checked), and 9.0 s without a fault. The six checked runs at those two rates had no wrong answer either.
