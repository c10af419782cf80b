# Roofline of one transfer

## At 50,000 transfers/s with verdicts

The measurements are a profile of 24 of 600 validators, four to a one-core machine with IFMA, with uniform senders over 10,000,000 accounts (`0625566b`). Each used 11.4% of its core, or 2.3 µs for each offered transfer.
The limits are estimates from unit costs: about 30 ns for one of many overlapping cache misses, and 2 GB/s for SHA-256.

| µs a transfer | Limit | Where the limit comes from | Measured | Changed since |
| --- | --- | --- | --- | --- |
| Execution and commit | 0.2 | Two accounts, each read and then written | 0.65 | [39% less in the benchmark](ledger-execution.md#uniform-senders-on-saturated-machines) |
| The verdicts' digests | 0.1 | One key, and SHA-256 of 128 bytes | 0.27 | About 0.04 less, there too |
| Sampled signatures | 0.07 | A fixed rate, which does not grow with the load | 0.07 | |
| Decoding and hashing a block | 0.07 | SHA-256 and one copy of 92 bytes | 0.17 | |
| Streams | 0.1 | One decryption, one encryption on average, and the kernel's copies | 0.2 | |
| History and log | 0.06 | [Two writes of a block](block-written-twice.md) | 0.17 | |
| Datagrams | 0.1 | The query rate, which does not grow with the load | 0.26 | |
| The remainder: the runtime, preemption, clients | 0 | Not bounded | 0.5 | |
| Sum | 0.7 | | 2.3 | |

So four validators need at least 14% of their core, and took 45%. The machine was 83% busy. The rest was its tunnel, the kernel's work outside the validators, and 7% of stolen time.
[Snapshots](paged-state.md#four-validators-that-snapshot-together) come on top, and [the two designs for signatures](signature-verdicts.md) have their own entry.

### What one machine shows

These runs are of `dff2fb99`, with 1,000,000 accounts, Zipf senders, 3% double-spends and three sites. Each cell lists every run, and a rate lasted 5 s after 2 s of warm-up.
The machine is a Zen 5 with IFMA, **whose other cores were busy,** so equal runs differ by up to a factor of two. The runs of this build passed their audits unless the text says otherwise. Release 3's were not audited.

`scripts/measure_dense.py bin/snownet --host-cores 0-5 --client-cores 6-9 --seconds 5 --rates RATES` runs 24 validators on six cores. Release 3 needs `--no-agents`, and alternated only with the runs without IFMA. The figures are the p99 in ms.

| Transfers/s | This build | With `--no-ifma` | With `-- --proposers 3` | Release 3 |
| --- | --- | --- | --- | --- |
| 20,000 | | | 523, 538 | 377, 316, 325 |
| 25,000 | | | 874 | **3,572**, 529, 394 |
| 30,000 | 360, 537, 311 | 375, 354 | 883, 734 | **5,214**, **4,825**, **3,566** |
| 50,000 | 536, 514, 470 | 593, 765 | | |
| 60,000 | 791, 821, **1,189** | | | |

So it carries at least twice release 3's rate, and three proposers carry at least half of one's.

A further transfer is the slope of the CPU time between two rates. The goal is 2 µs for an ordinary validator, and twice that for the proposer.

| µs | Median validator | Busiest validator |
| --- | --- | --- |
| 24 validators, 30,000 to 60,000/s | 1.9, 2.0, 1.7 | 2.3, 3.1, **4.4** |
| 24 without IFMA, 30,000 to 50,000/s | 1.0, **2.4** | 1.9, 2.6 |
| 60 on 13 cores, 25,000 to 45,000/s | 0.7, 0.7 | 3.9, **5.5** |
| 60 without IFMA | 0.5, 0.8 | **5.9**, **4.5** |

Among 24 every validator also verifies for others, and only among 60 is the median one ordinary. The slope understates the cost there, since blocks fall from 13 to 7 a second between those rates.
The script does not identify the proposer. The busiest validator may also be a collector, or an archive node, whose index took about 1 µs a transfer in a profile. So the proposer's goal is not shown.

Six validators ran on an idle 32-core Zen 3 without IFMA, alternately with release 3, from one `replay` for 6 s. Release 3 accepted 36,800 to 36,900/s of 50,000.

| Transfers/s | p50/p99 in ms | p99 of the send lag |
| --- | --- | --- |
| 150,000 | 230/522, 207/452, 188/346 | 42, 44, 33 |
| 200,000, where two audits failed P3 | 1,883/**7,799**, 1,524/**4,788**, 1,357/**1,565** | 1,442, 107, 113 |

Five of 13 validators on three cores skipped all signature checks, or four in five, and got 500 forgeries beside 30,000/s for 20 s. In one run each, no balance changed, and P1 and P2 passed.
The correct validators rejected their blocks, and the network carried only 19,600 and 22,500/s, with a p99 of 17 and 13 s. It had no control run without forgeries.

`scripts/measure_large_state.py bin/snownet --accounts 30000000 --nodes 3 --rate 30000` ran once on eight cores with the data on disk. The p99 was 161 ms with a snapshot and 168 without, a restart took 4.6 s, and a new node 21 s.
An earlier build's restart took 3.6 s. `up` took 16.3, 16.3 and 16.2 s on the idle Zen 3.

### What is missed

| Figure | What remains | What was tried |
| --- | --- | --- |
| 50,000/s with uniform senders, four validators a core | The table above, on machines that are 83% busy. Above about 75% the relay's trees also move, and each new link waits for handshakes | The ledger's filter, and overlapped loads. Huge pages for the keys would save 0.04 µs. Opening a tree's streams before it changes was not built |
| 90% of the capacity under three times as much | 24 validators on two cores had capacities of 18,100 and 13,300/s in two searches. A third, whose generator shared its cores, found 8,050/s. Offered 39,900/s right after the second, they answered 15,600/s. Offered 54,000/s, they answered 10,600 and 14,400/s, and with `--steal` 10,300 and 26,600. Not established, since the other cores' load changed more than that | The five audits failed only P3, and no run demoted a proposer or exceeded 248 MiB. The p99 was under 300 ms 5 s after the backlog in the three whose load lasted that long. [False demotions](bugs/bug-omission-after-an-import.md) and [multiplied look-ups](bugs/bug-lookups-multiply-under-overload.md) were two causes of lost goodput |
| 200,000/s from one `replay` | The six validators accept at most 160,000/s, and the generator then lags too. No run has separated the two | [The tracker's serial work](load-generation.md#the-tracker-again) fell by 40% |
| Three proposers on two cores | One search found 5,690/s, against 18,100 with one. On six cores, digests took 9% of the time, execution 10%, and counting the rivals' conflicts 5% | Nothing |

## At 10,000 transfers/s, when every validator verified everything

For 10,000 transfers/s, so 1,000 in each block, on three sites 30, 50 and 70 ms apart. Limits are
calculated. Measurements are from [docs/performance.md](../docs/performance.md), and CPU shares from a
`perf` profile of 40 validators on the Zen 5 machine, at 9.1 µs a transfer ([cpu.md](cpu.md)).

### Round trips

A transfer goes to the proposer and comes back in a block. A validator then needs evidence of votes and
evidence of locks, each a round trip. Over 55% of the roster is two sites, so it must reach the nearest
other site: 30, 30 or 50 ms.

| | Limit | Measured mean, 60 validators |
| --- | --- | --- |
| To the proposer and back: the mean of the nine site pairs | 33 ms | 118 ms |
| Votes and locks: two round trips to the nearest site, median validator | 60 ms | 157 ms |
| The acceptance's fsync | 1 ms | 1 ms |

The limit of the median is therefore **94 ms**, against 278 measured. It needs evidence from peers one by one, which only a
small roster gives. A uniform sample waits for the farthest site too, and the worst site pair then gives 70 + 140 = 210 ms.
The difference is the price of the query rate. Half a block interval is 50 ms, and the locks are read by the
next block's burst, which waits for the rest of an interval. Verification adds 22 ms without IFMA.
See [poll-timing.md](poll-timing.md).

### CPU

| µs a transfer | Limit | Where the limit comes from | Measured |
| --- | --- | --- | --- |
| Block signatures | 0.6 | 0.91 µs (2,700 cycles) for distinct keys; merging Zipf senders left 0.65 of the time ([signature-verification.md](signature-verification.md)) | 2.6 |
| Sending datagrams | 0.7 | 840 a second, at the 8.7 µs that `sendmmsg` took for each on loopback, delivery included | 0.9 |
| Sleeping and waking | 0.4 | 200 reads of the socket a second, at the measured 20 µs a switch | 1.1 |
| Log | 0.2 | One `fdatasync` a block, at the measured 200 µs of CPU | 0.6 |
| Ledger | 0.3 | Three cache misses | 0.3 |
| History and index | 0.2 | One cache miss and one copy | 0.4 |
| Relay | 0.2 | One decryption, hash and copy of 88 bytes, and on average one encryption | 0.7 |
| Entry | 0.1 | A fortieth of the transfers, parsed and verified once more | 0.6 |
| The remainder: polls in the engine, MACs, metrics, runtime | 0 | Not bounded | 1.9 |
| Sum | 2.7 | | 9.1 |

The ledger, log and index together take 1.3 µs of their budget of 3. Only the first limit is the
hardware's; those for system calls are this virtual machine's unit costs times the fewest calls.
With AVX2 instead of IFMA, signatures take 4.3 µs in a benchmark, of 12.3 µs in all.

### Packets

400 queries and 400 answers a second are fixed by the query rate, at any load and roster size. Measured:
846 datagrams at 40 validators and 10,000/s, and 844 at 300 validators and 500/s. An idle validator sends 240.

### Bytes

A transfer is 88 bytes, so each validator must receive 0.88 MB/s. It receives 1.66 MB/s with 40
validators, and 1.55 with 60. The rest is polls with their heartbeats, and the second copy of a block
that enters each site. The disk gets each block twice, in the log and the history, and the log's zero fill.

### fsyncs

A vote, a lock and an acceptance must each be durable before anybody hears of them. With perfect
pipelining one sync would carry all three for consecutive blocks. Measured: 19 to 22 syncs a second for 10
blocks, and 13 a second at 300 validators, which is 3,900 a second on one disk.
