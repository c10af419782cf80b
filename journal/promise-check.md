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
| api | A `pending` transfer is held until it is decided or the node fails | `check_pending_transfers_are_kept` |
| api | `pruned` only if no reachable node stores the outcome | `check_pruned_answers`, which allows it during any fault; `TestLookupAsksArchiveFirstAndNeverGuesses` |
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
| state-sync | The time to join does not depend on the chain's length | `join.py` |
| state-sync | SIGTERM stops a node within 3 s | Not checked |
| network | Only holders of the credential, on the same genesis, are peers | `TestOtherNetworksNeverJoin`, `TestInvalidDatagramsAreDroppedAndCounted` |
| deployment | Agents restart nodes; `attach` takes over | `TestSuperviseRestoresOnlyNodesThatShouldRun`, `TestAttachTakesOver` |
| replay, scenarios, dashboard | Open loop; exit statuses; `trace import` never rounds; the page is read-only | `internal/replay`, `scenario`, `trace` and `dashboard` tests |
| install | Runs on Arm and macOS | Not checked: it only compiles |

## Can the checks fail?

Every run repeats each of the 26 checks on a copy of its own record with one falsification (`mutations.py`): a transfer deleted from
the chain, a loser told `accepted`, an answer after 2.001 s, a first read one block too low, and so on. A check that misses its
falsification, or that had no case to check, fails the run.

## Runs

