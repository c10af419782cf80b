# Roofline of one transfer

For 10,000 transfers/s, so 1,000 in each block, on three sites 30, 50 and 70 ms apart. Limits are
calculated. Measurements are from [docs/performance.md](../docs/performance.md), and CPU shares from a
`perf` profile of 40 validators on the Zen 5 machine, at 9.1 µs a transfer ([cpu.md](cpu.md)).

## Round trips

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

## CPU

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

## Packets

400 queries and 400 answers a second are fixed by the query rate, at any load and roster size. Measured:
846 datagrams at 40 validators and 10,000/s, and 844 at 300 validators and 500/s. An idle validator sends 240.

## Bytes

A transfer is 88 bytes, so each validator must receive 0.88 MB/s. It receives 1.66 MB/s with 40
validators, and 1.55 with 60. The rest is polls with their heartbeats, and the second copy of a block
that enters each site. The disk gets each block twice, in the log and the history, and the log's zero fill.

## fsyncs

A vote, a lock and an acceptance must each be durable before anybody hears of them. With perfect
pipelining one sync would carry all three for consecutive blocks. Measured: 19 to 22 syncs a second for 10
blocks, and 13 a second at 300 validators, which is 3,900 a second on one disk.
