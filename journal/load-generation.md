# Load generation

The product's one number is measured by `replay`, so a flaw in it is a wrong answer about the network. All figures are from one
32-core AMD EPYC virtual machine that was shared with other builds and networks (load average 18 to 78), one run each. Memory and
counts are reliable; times are upper bounds. Options marked "not built" were rejected on paper and have no figures.

## Keeping the schedule in bounded memory

Signing the whole load first (not built) needs 88 bytes a transfer: 4.8 GB for 30 minutes at 30,000/s. It also cannot know which
overdraft accounts will be idle. So the load is planned and signed one second ahead, and rows are written as they end.

`snownet replay --rate 30000 --results FILE`, 4 validators, 1,000,000 accounts:

| Run | Rows | Send lag p99 | CPU | Peak RSS |
| --- | --- | --- | --- | --- |
| 15 s | 450,000 | 5 ms | 24.7 s | 117 MiB |
| 60 s | 1,800,000 | 5 ms | 94.5 s | 123 MiB |
| 30 s, 3 of 4 validators paused for 22 s | 900,000 | 6,824 ms, reported as the network's backlog | 46.9 s | 663 MiB |

Memory follows the unanswered rows, at about 1.1 KB each, and not the run's length. The cap of 500,000 keeps the worst case under
1 GiB. In the stalled run nothing stayed pending, but p99 was 44 s for a 22 s stall: the backlog drained at about the offered rate,
and 506,549 submissions were refused with 429 and queued again. No 30-minute run was made for this entry.

## Overdrafts that have exactly one winner

An overdraft pair needs an account whose exact balance is known and that has nothing else in flight.

| Option | Why not |
| --- | --- |
| Any account that happens to be idle (not built) | With few accounts none is ever idle, given a second of lookahead. |
| Reserved accounts that pay ordinary ones (not built) | Each use takes over half the balance, so 10^9 lasts at most 30 uses. |
| The same, with refunds (not built) | The load would depend on which side won, so a seed would not reproduce it. |
| **Reserved pairs that pay each other** | Chosen. The money stays in the pair, and both balances are the same whichever side wins. |

The cost is that both sides of an overdraft have one receiver, and that up to half of a small network's accounts are reserved. A
property test runs the load against the real ledger in random orders, with 2 to 40 accounts and balances from 0. With 1,000 accounts
at the reference load, no overdraft had to be replaced.

## Nonces

`next_nonce` ignores pending transfers, so two commands at once, or a run after one that left transfers pending, would collide and
report false violations. A random offset for every run (not built) avoids that, but opens a gap in every account that it touches, and
the ledger stores each gap and caps them. Commands instead lease one of 256 partitions of the nonce space through a file lock. The
usual lone command gets partition 0, which opens no gap. [account-leases](account-leases.md) replaced this.

## Choosing the validator

The first version drew a random validator for every transfer. That was a wrong guess about cost: each transfer then arrives in its own
packet and gets its own signature check. `client.Pool` now alternates between two validators for a few milliseconds at a time;
client-failover.md has the measurement. After the change, with 9 validators at 5,000/s, 0 of 1,200 conflict groups were answered by
one node for both sides, and each node answered 4,315 to 4,572 of 40,000 transfers.

## Sending from every site

Independent generators with disjoint accounts (not built) would need the account seed and the trace on every agent, and Zipf's head
would unbalance them: account 0 alone sends 12%. Instead the operator plans and signs one load and deals it to the agents, in one
idempotent call every 50 ms that also collects the answers. A local run uses the same call without the network. Latency is a
difference on one agent's monotonic clock, and the calls' own round trips bound that clock's offset.

The first version left a silent agent's transfers with it. Three agents on loopback, 2,000/s for 10 s, one agent stopped for 3 s:

| Version | Conflict-free p99 | Maximum | `audit` |
| --- | --- | --- | --- |
| Transfers stay with their agent | 2,994 ms | 3,171 ms | P3 fails, although the network was healthy |
| Others take over after 500 ms | 499 ms | 736 ms | Passes |

Killing an agent gave a p99 of 158 ms and nothing pending. This entry has no run between real machines.

### Calls that outlasted the 500 ms

Between real machines, generators were declared silent when a stall ended, and at 20,000/s and more they sent late. A call returned every waiting answer, as JSON
objects, so its duration grew with the backlog. The takeover then made the other generators' calls long as well. Also, time zero was 300 ms away while rows are
planned a second ahead, so the first call carried 0.7 s of load.

Three changes, of which only the encoding was measured alone:

- A call carries at most twice as many jobs or answers as the one before, from 512 to 8,192, and the next follows at once. That follows TCP's congestion window.
  A fixed small limit (not built) would cap a distant generator's rate, and a separate heartbeat (not built) would hide late jobs.
- Jobs and answers are binary inside the JSON call. `BenchmarkEncodeCall`: 466 bytes and 20.0, 18.4, 19.1 µs a transfer before; 292 bytes and 10.0, 9.7, 9.8 µs after.
- With remote generators, time zero is a whole second away.

| Alternating runs | Figure | Before | After |
| --- | --- | --- | --- |
| A temporary test: two generators behind 70 ms and 100 Mbit/s, 10,000/s, and a stall of 9 s that ends in one block | Longest call, ms | 751, 795, 757 | 192, 201, 195 |
| | Transfers moved | 121,221, 153,983, 161,944 | 0, 0, 0 |
| | Greatest send lag, ms | 3,867, 3,754, 3,851 | 23, 34, 19 |
| Three agents behind proxies of 2, 30 and 70 ms and 100 Mbit/s, 9 validators, 25,000/s for 5 s | Send lag p99, ms | 29, 12, 4 | 4, 2, 3 |
| | Greatest send lag, ms | 139, 117, 63 | 13, 7, 13 |

Neither set-up has a congestion window. Our first attempt to reproduce the fault, a pause of 5 of those 9 validators, moved nothing even with the old code,
presumably because blocks of 4,096 release the answers gradually.

## Traces of 50 million rows

Finding every repeated nonce beforehand needs 16 bytes a row or an external sort (not built). It is also unnecessary: a row conflicts
only with the rows in flight, which are in memory anyway, and a later repeat is recognized by an answer at a height that was already
known when the row was planned. So validation keeps only each sender's lowest and highest nonce. The cost is that a trace's overdraft
is recognized by its rejection, and its accepted rival counts as conflict-free.

The export had 50,000,000 rows (2.9 GB), RFC 3339 times, decimal amounts and 991,381 named accounts drawn from Zipf(1.1):

| Step | Wall time | Peak RSS |
| --- | --- | --- |
| `trace import`, first version | 200 s | 208 MiB |
| `trace import`, after two changes | 145 s | 207 MiB |
| `replay --duration 20s` of the 1.1 GB trace: 100,000 accepted | 52 s, of which 32 s precede the first send | 135 MiB |

The two changes were measured only together. In a profile of the first version, trying each timestamp as a number took 15% of the
samples, and converting line endings byte by byte 9%. Import is not on the critical path, so it stays on one core.

## Files as people save them

183 mechanical variants of two exports and a trace (encodings, delimiters, titles, number and date spellings) found five silent
differences, all in account names. Three were Unicode forms of one name, which are now merged by NFKC. The other two, another letter
case and a trailing period, remain different accounts, because identifiers such as base58 addresses differ by exactly that. Times in
scientific notation were refused and are now read. Amounts in it are still refused, because a spreadsheet writes 1.23457E+11 after
dropping digits. The default of at least two decimals exists because spreadsheets drop trailing zeros, which would otherwise change
the minor unit.

A unit test found a panic on a row of over 1 MiB, where the error asked the CSV reader for the position of a field that it had not
parsed. 25 s of fuzzing for each of the six targets found nothing more.

## Rates of 100,000 a second and more

**Problem.** Measuring 150,000 transfers/s needs a generator with room above that. `BenchmarkRun` at 100,000/s, on eight cores of a Xeon that it shares with four API servers, showed these costs.
Only the tracker is confined to one goroutine, so its 4 µs, plus about 2 µs for the results file, were the ceiling.

| Part | Before, µs a transfer | After | Change |
| --- | --- | --- | --- |
| Signing, with Zipf senders | 21.7 | The same | None. It runs on all cores |
| The tracker | 4.0 | 2.1 | A generated load needs no table of nonces in flight. The results file is formatted on another goroutine |
| Reading an answer | 6.8 | 3.8 | JSON v2 instead of `encoding/json` |
| Writing an answer, at the node | 2.8 | 0.9 | Acceptances are appended without reflection, and all lines go in one write |

Each figure is one profile. The run's send lag p99 fell from 29 to 10 ms.

**Not built: a vector signer.** The verifier's eight-lane field arithmetic could multiply the base point in about 2.5 µs by estimate, with 8-bit windows. But those table reads depend on the secret nonce, and constant-time reads
give back much of the gain. At 22 µs, 200,000/s needs four and a half cores, which an operator's machine has.

**Shapes.** A row is due when the integral of the rate reaches its index, which has a closed form on a ramp. So a schedule sends exactly its integral, and a constant rate keeps its earlier times.

**The search of `benchmark`.** A probe of 5 s passes 16% above the capacity, since the queue then grows by only 0.8 s. So the best rate is repeated for 15 s, which leaves at most 5%.

**The Pool's timers.** In a backlog of hundreds of thousands, renewing timers took 40% of the generator's CPU time: `container/heap` read two submissions for each comparison, and neither was in the cache.
A four-way heap with the keys in its array takes 301, 316 and 316 ns a renewal at 300,000, against 1,081, 1,134 and 1,148 (`BenchmarkExpireTimer`, alternately).

## One replay at 150,000/s and 200,000/s

On an idle Zen 3 machine, with 6 validators, one `replay` at 150,000/s sent 67,000 to 127,000/s, and p99 was 12,894, 1,546 and 1,595 ms.
With 512 transfers per pair of nodes and one lock acquisition per batch, three audited runs of 6 s gave p50/p99 of 525/885, 203/469 and 620/996 ms.
Their send lag had a p99 of 41 to 129 ms.

200,000/s on 9 validators was missed: 145,000 to 163,000/s, with a p99 of 1.5 to 3.8 s and a send lag of 199 to 1,412 ms at p99. Those runs were not audited.

## The rules in detail, at `f21ef4da`

### The generated load

Senders and receivers follow Zipf(1.1), with the lowest account the busiest. With `--senders moving` the busiest accounts change every 2 s, and with `uniform`
all are equally likely. Transfers are evenly spaced at the current rate. `--schedule 0:5s,50000:30s,50000-1000:10s` idles for 5 s, sends 50,000/s for 30 s,
and then ramps down to 1,000/s. A longer `--duration` holds the last rate. An amount is 1 to 100, and at
most an eighth of what the sender is certain to have, so no order of execution rejects it. Balances and next nonces are read from
the network first, so the load can run any number of times. It needs at least two accounts, and leaves out
those of other commands, clients and named customers and those that were never funded.
If no funded account remains, it sends the amount 0 among up to 1,024 high accounts, and warns.

At 5,000 transfers/s, `--double-spend 0.03` gives 150 conflict groups a second. The two sides of each go to different validators at
the same instant, and exactly one is accepted. The groups alternate between two kinds:

- **Nonce conflict.** One nonce pays two different receivers.
- **Overdraft.** Two nonces each spend three quarters of one balance. The load's highest accounts (half of them, at most 32,768) are
  reserved for this, in pairs that pay only each other and have nothing else in flight.

If no pair is idle, a nonce conflict replaces the overdraft, and the summary warns. The reference load needs about 600 accounts to
avoid that at a latency of one second.

### Sending from every site

With `--from-sites`, every load-only agent sends a share of the load, and so does one agent of each site that has none. A sender
prefers its own site's validators, and fails over to any. On a one-machine network there is one sender a site, inside `replay`.

`replay` still plans and signs the one load, a second ahead, so no key leaves its machine. Time zero is one second after the agents
have connected to the validators, which they wait for up to 3 s. Each agent measures latency on its own monotonic clock; no clocks
need to agree. If an agent is silent for 500 ms or restarts, the others take over its transfers until it sends again. That
delay counts in their latency, so use load-only agents in rehearsals that stop whole machines.

### Limits and measurements

Past `--max-unanswered`, later transfers wait, and the wait counts in their latency.

Measured on a 32-core AMD EPYC virtual machine that was also running other work, so the times are upper bounds:

| Command | Result | Peak memory |
| --- | --- | --- |
| `replay --rate 30000 --duration 60s --results FILE`, 4 validators, 1,000,000 accounts | Send lag p99 5 ms, 1.6 cores | 123 MiB |
| The same for 30 s, with the network stalled until 500,000 transfers are unanswered | Nothing lost or pending | 663 MiB |

### The tracker again

In `BenchmarkRun` at 200,000/s with a results file, the tracker's goroutine took 5.4 µs a transfer, which is a ceiling of 185,000/s. It copied each job into a growing queue, and missed the cache in the map of unanswered rows and in each row's group.
It now queues pointers, keeps the rows in pages of 64, and allocates a group with its first row. At 120,000/s, alternately on six busy Zen 5 cores, it took 2.0, 2.0 and 2.3 µs instead of 3.5, 3.1 and 3.5. The three changes were not timed apart.

Uniform senders cost a second multiplication for each signature. That makes 8.5 µs with IFMA and 22 µs without, so 50,000/s needs at most 1.1 cores for signing. Reading the public keys from the genesis instead would save half, for 400 MB more memory. Not built.

**`benchmark` trusted one failure.** On nodes that had just started, a first probe of 16,000/s failed, and the search reported 15,300/s for a network that carried 38,100. It now repeats the limiting rate if the three probes since its failure have passed.
