# Driving the engine

The engine is a pure state machine. Something must feed it some 800 datagrams a second, sync its records, check its signatures and answer clients, on half a core, without a poll ever waiting behind a disk or a signature.

All figures are from one 32-core AMD EPYC virtual machine that other work kept at a load average of 20 to 100, so small differences mean nothing.

## One mutex, no engine goroutine

| Option | Verdict |
| --- | --- |
| An engine goroutine with input channels | Every datagram wakes two goroutines, and must be copied out of the socket's buffer. Not built |
| **Whoever has an input locks, feeds, steps and dispatches** | Chosen. A query is answered on the goroutine that read it |

Under the mutex the driver only appends to queues and copies the datagrams, which it sends after unlocking. The timer moves only when the deadline gets earlier. In a 10 s profile of one of 12 validators at 5,000/s, `stepEngine` had 0.72 s of 3.32 s, of which up to 0.42 s was sending; the Go scheduler had 0.42 s, and signatures (then the portable verifier) 1.5 s.

What still runs under the mutex and grows with the state: the engine's copy of the ledger at a snapshot height, and the sum behind the supply read.

## No window between the ledger and the index

The engine executes a block under the mutex, and the history append is I/O. In between, the ledger says "used" and the index says "unknown", which would read as `pruned`.

| Option | Verdict |
| --- | --- |
| Append under the mutex | A slow disk would stop the node's answers to polls. Not built |
| Look-ups also search the queued blocks | A second read path for blocks, headers and nonces. Not built |
| **Append first, then tell clients; a reader that saw the ledger at height h waits until h is appended** | Chosen. It adds one goroutine wake-up and one append to each block's answers |

The log writer stops confirming while 64 blocks wait for the history, which bounds the queue when only the history's writes fail.

## Health

One goroutine copies the engine's status every 100 ms, and `/v1/status`, `/readyz` and the metrics read that copy. They take neither the engine's mutex nor the disk.

The first version gated reads on that copy alone. Reading the engine showed that to be wrong: after a `SIGSTOP` the engine closes its read gate at once, and the requests that queued up during the pause would race with the next copy. Ledger reads now ask the engine too.

## Snapshots

Encoding, hashing and storing 6.0 MB (1,000,000 accounts) took 27 to 63 ms in the background. Every validator gets there at the same block, and 300 on one machine would need about 10 core-seconds at once. So each waits a random 0 to 31 blocks, half of the 64 before the hash is due. The delay is counted in blocks because the deadline is. Its gain was not measured, nor was the p99 during a snapshot against the p99 outside one.

A lower thread priority was not tried: a descheduled thread would also hold up the collector's pauses.

## Rival blocks

With `--proposers 3` a validator sees each transfer in three blocks. Checking three blocks of the same 500 transfers (`go test ./internal/node -run - -bench RivalBlocks -count 3`, vector verifier):

| | Three runs |
| --- | --- |
| No cache | 6.5, 6.3, 7.0 ms |
| Two generations of verified transfers | 2.9, 3.5, 2.5 ms |

The key is the whole transfer with its signature, so a forged copy of a valid payment misses. With one proposer the cache is skipped.

## GOMAXPROCS and the collector

The guess was that 32 threads for each of many processes would waste CPU on spinning, and that a larger heap would pay. 12 validators, three emulated sites, 1,000,000 accounts, `snownet replay --rate 5000 --duration 15s`, portable verifier, settings alternated three times:

| Setting | CPU, % of a core | p99, ms | Largest resident size, MiB |
| --- | --- | --- | --- |
| `GOMAXPROCS=1` | 33.4, 29.1, 28.2 | 265, 381, 282 | 125, 158, 125 |
| `GOMAXPROCS=2` | 32.0, 30.0, 30.1 | 275, 267, 269 | 129, 126, 127 |
| `GOMAXPROCS=4` | 30.8, 30.4, 29.6 | 273, 277, 284 | 133, 133, 176 |
| `GOMAXPROCS=32` | 30.6, 31.1, 36.9 | 276, 264, 380 | 128, 130, 131 |
| `GOMAXPROCS=2 GOGC=300` | 31.4, 35.8, 36.8 | 274, 447, 238 | 206, 206, 208 |

Neither guess shows above the noise. The live heap is 34 MB, mostly arrays without pointers, and a collection runs about once a second. `GOGC=300` cost 80 MiB and saved nothing measurable, so the node does not set `GOGC`. It set no memory limit either, until [a longer run](membership-runs.md) needed one. Two threads had the steadiest p99, and let polls run beside a block's verification; the launcher sets at least 2 if the machine has two cores. The resident size includes the 38 MiB of `accounts.bin`, which a host's nodes share. This comparison was not repeated at 300 validators or on a quiet machine.

## Two validators on one busy core

The guess was that on one thread a snapshot, a collection or a block's signatures would hold up polls for long enough to need explicit yields. `step_delay_seconds` was added to find out: it is the time from a deadline of the engine to its next step.

Four validators, two on each of two cores, each core shared with a loop that takes about half of it. 1,000,000 accounts, 5,000 transfers/s for 45 to 50 s, the portable verifier, and a snapshot every 128 blocks instead of 1,024. In the second and third run, two nodes on other cores joined and synced from them.

| | `GOMAXPROCS=1` | `GOMAXPROCS=2` |
| --- | --- | --- |
| Steps over 10 ms late, of 18,000 to 23,000 | 554, 615, 518 | 117, 120, 123 |
| Steps over 25 ms late | 9, 11, 0 | 0, 8, 2 |
| Longest delay, ms | 29, 53, 24 | 24, 40, 25 |
| p99 of transfers, ms | 184, 215, 219 | 183, 212, 213 |
| Slowest transfer, ms | 231, 672, 632 | 235, 592, 308 |
| CPU of all nodes divided by four, s | 10.2, 13.7, 12.9 | 11.1, 13.9, 14.2 |

The guess was wrong. A snapshot took 45 to 225 ms in the first run, but Go preempts a goroutine after 10 ms, and none of that work holds the engine's mutex. No yields were added. A second thread removes most short delays, but gains at most 6 ms of p99 for up to 10% more CPU, so a one-core machine keeps one. The slowest transfers of the runs with joins were not traced.

## Profiles

`--pprof-address` is off by default and accepts only loopback addresses: the handlers have no authentication, and anyone who reaches them can spend the node's CPU.
