# Tests that failed by timing

One run of `.ci/run` failed because a test depended on which of several waiting transfers went first. Three other tests had just been
fixed for similar reasons, so a model that wrote none of the code searched for the rest.

## Methods

| Method | Found |
| --- | --- |
| Reading the process tests for assumptions about time, order and ports | The slowdown test's dependence on the proposers' sites |
| The suites in a loop on three cores, with `-shuffle=on` and several values of `GOMAXPROCS` and `-parallel` | Only the failure that was already known |
| The whole `.ci/run` at `nice -n 19` on a busy machine | Two |
| SIGSTOP to the test process for up to 600 ms, about once a second | Two, and two more that need a stall of seconds |
| Four to ten copies of one `-race` test binary on three cores, with `-test.parallel 32` | Two, and it reproduced others at 5 to 30% |
| Each of 36 property tests for 25 s, which is 1,000 to 30,000 cases | None |

Plain repetition was the least useful. A test that fails once in hundreds of idle runs fails within a minute when copies of it compete for the cores.

## Failures

| Test | Cause | Fix |
| --- | --- | --- |
| replay `GeneratedLoadPassesRepeatedly` | **The product.** Ages are whole milliseconds and a Pool sends the oldest transfer first, so a late generator could put another transfer between the two sides of a double-spend. Both then went to one node | A job is never older than its predecessor. 3 of 60 loaded runs failed before, and none of 60 after |
| replay `BacklogOfOutcomes…` | It waited until two nodes held 4,096 transfers, but a Pool sends a node at most 1,024 that are over a second old | It waits for the generator's count |
| replay `TwoWinnersAreAViolation` | The planted bug shows only if both sides meet in one block | The network stalls until they do, and both kinds of violation are required |
| replay `OtherAgentsTakeOver…` | The agent could restart before it had a transfer | It restarts after its first jobs |
| client `PoolResendsOnlyThrough…` | A slow answer causes a legitimate third send | The bound is checked on the virtual clock, for each of nine positions |
| statesync `LookupAsksArchiveFirst…` | After 150 ms a look-up also asks the next peer | `synctest`, which also allows requiring exactly one call |
| p2p `IdleConnectionsKeepNoPeerOut` | Beside other tests, opening 266 connections outlasted the 5 s handshake timeout | It runs alone |
| mutation `CompareFlagsASlowdownOnly` | It never failed, but the proposers' sites move the p50 by up to 22%, against a threshold of 30% | Equal round trips: 150 to 153 ms in four runs, and 222 to 225 ms with the planted delay |

`.ci/run` also fixes the seed of the property tests. Some get through only 1,000 cases in 25 s, so the search cannot exclude a failure in one of 100 CI runs.

## What still depended on time

Both were [addressed later](bugs/bug-tests-fail-on-stalls.md).

- Two tests under the tag `mutation` judge real latency: the comparison above, and the unchanged rolling upgrade with its limit of 2 s.
- The peer network's tests lose a message if its dial takes 2 s. That happened once, with SIGSTOP and about 100 tests on three cores.

## The rules in detail, at `f21ef4da`

### Finding a test that depends on timing

Copies of one test binary that compete for a few cores expose such a test much sooner than repetition does:

```sh
go test -race -c -o /tmp/replay.test ./internal/load/replay
for copy in 1 2 3 4; do taskset -c 0,1 /tmp/replay.test -test.parallel 32 -test.shuffle on -test.count 5 & done; wait
```

A few tests judge real time and excuse no delay: the rehearsals under the tag `mutation`, and `OneVerdict…`. Each runs alone in its package.
They can fail on a machine that suspends their processes, `OneVerdict…` after 300 ms.

## A stopped agent's port, and a missing trace

`TestOlderAgentCountsAsUnreachable` failed once, because the port of an agent that had just stopped was still in use. With `SO_REUSEADDR` only a listener causes that. The likely one is the copy that a forked node holds until its exec has finished, which I did not prove.
The reservation of the port now waits for it.

`TestChunksReachTheValidatorsOfOneMachineThroughItsGateway` panicked once at a load average above 100. A node that had not run for 3 s imported a block, and so had no trace of it. Such a block now counts as not relayed.

A model that had written neither change found both as strict as before. The first changes no assertion. The second still requires one block with the exact counts, at every node.

## A second search

Each package ran in two to six copies on four cores, with `-shuffle` and stops of up to 0.4 s about once a second. The end-to-end tests ran 16 at a time.

| Test | Cause | Fix |
| --- | --- | --- |
| api `StreamIsNotReadWhileItsAnswersPileUp` | It raised the pool's capacity once 1,025 lines were counted, which precedes their submission. The last turn could then be pending instead of refused, so fewer than 1,024 answers waited. A delay of 30 ms there gave 1,279 to 1,787 submissions | The flooded account stays refused. The limit of 1,200 is the same, and 20 of 20 runs pass with that delay |
| node `RestoredDisksFormNoQuorum…` | **[The product](bugs/bug-moved-node-skips-its-bootstrap-node.md)** | |
| ledgerclient `CallerLearnsWhether…` | **[The product](bugs/bug-pauses-keep-a-dead-stream-open.md)** | |
| End-to-end tests that restart an agent | By reading: its port was ephemeral, so another test could take it meanwhile | They use the range of the stored networks |
| node, once: `ThreadSanitizer: CHECK failed` | Probably Go 1.26's: all timers of a `synctest` bubble share one race context, and a goroutine fires a due timer on its own thread. Eight goroutines that receive from `time.After(0)` crashed 3 of 3 runs, and none on one thread | The tests with whole nodes in a bubble use one thread. Smaller bubbles can still meet it |

With three copies of the node package at `-race -parallel 32` on four cores, three tests passed their timeout of 60 s while the chain still grew: `HungSnapshotWrite…`, `NoCheckpointIsWritten…` and `ChunksReach…`.
They pass at `-parallel 16` beside three other packages, and are unchanged.
