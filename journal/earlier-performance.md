# Figures before the work on throughput

These were the current figures while blocks had 4,096 transfers and came every 100 ms. "This release" is release 2.

Latency runs from a transfer's scheduled send time to its final answer. Every run uses a new seed,
1,000,000 accounts with Zipf senders, and 3% double-spends. Every run but those of the goodput curve left nothing pending, and those that were audited passed P1 and P2. A cell with several figures lists every run.
The builds that were measured synced once for each commit to the log. This release [syncs twice](bugs/bug-ambiguous-log-end.md), which the figures do not include.

## One machine

All validators and the load generator share one otherwise idle virtual machine: 32 AMD EPYC cores (Zen 3, without AVX-512 IFMA) and 125 GiB, where one `crypto/ed25519` verification
takes 60 µs. The three sites are emulated, with round trips of 30, 50 and 70 ms. Settings are the defaults, and **bold figures miss their goal**.
[journal/one-machine-runs.md](one-machine-runs.md) has the runs of earlier builds.

### Latency and cost

```sh
go build -o bin/snownet ./cmd/snownet
# The arguments are validators, transfers/s and seconds. The namespace keeps other programs' packets out of the count.
unshare --map-root-user --net sh -c 'ip link set lo up && scripts/measure-load.sh bin/snownet 250 2000 10'
```

Runs of this release and of release 1 alternated. Costs are those of one validator.

| Arguments | p50, ms | p99, ms | Share of a core, % | IP packets sent a second | Peak memory, MiB |
| --- | --- | --- | --- | --- | --- |
| `250 2000 10` | 185, 188, 188 | 284, 280, 284 | 5.0, 4.5, 4.4 | 256, 254, 253 | 130, 127, 123 |
| Its goal | 260 | 350 | | 300 | |
| The same in release 1 | 379, 354, 357 | 616, 461, 469 | 5.6, 4.7, 4.8 | 888, 856, 850 | 123, 123, 128 |
| `60 10000 10` | 195, 196, 191 | 285, 284, 285 | 10.6, 10.1, 9.8 | 397, 397, 397 | 146, 149, 144 |
| The same in release 1 | 278, 274, 275 | 368, 364, 365 | 11.4, 9.7, 9.8 | 898, 906, 904 | 139, 147, 143 |
| `40 0 6`, idle | | | 1.0 | 82 | 102 |

In the first pair of runs the hypervisor withheld CPU time: steal time was 4% of the time used by this release, and 19% for release 1. In the others it was under 0.3%.
Three more runs, alternately with the [first working version](one-machine-runs.md#against-the-baseline), had a p50 of 192, 189 and 186 ms and a p99 of 288, 283 and 278 ms with 250 validators.
With 60 they had 181, 183 and 181 ms, and 261, 263 and 258 ms, so a p99 differs by up to a tenth between series.
A last series with 250 validators had a p50 of **592**, **442** and 184 ms and a p99 of **1,250**, **916** and 276 ms, with steal time of 122%, 145% and 0.2%.

The p99 of conflict groups is within 5 ms of this release's figures. At 10,000/s a validator syncs its log 14 times a second and spends 10.6 to 11.5 µs on each transfer, under a fifth of one
`crypto/ed25519` verification. After idling, the first transfer took 137 ms. Of the next 20, one took 352 ms and the others 124 to 193 ms.

The script also prints the stages, from the validators' [metrics](../docs/metrics.md). These are the means of `60 10000 10`.

| Stage | ms | What it waits for |
| --- | --- | --- |
| `submit_to_block` | 110, 112, 109 | Half of the 100 ms block interval, batching, and the hops to the proposer and back |
| of which `block_to_verified` | 7, 6, 6 | The block's signatures and its execution |
| `locked_to_decided` | 78, 78, 77 | The peers' locks, in one round of queries |
| `submit_to_durable` | 189, 190, 186 | All of the above, and one sync |

The stages of a block include validators with no waiting client, which decide and sync later. [journal/roofline.md](roofline.md) derives a limit of 94 ms for this p50.

### Overload

`scripts/faults/goodput.py bin/snownet records` puts 24 validators on two cores, and offers them from half of their capacity of about 9,600 transfers/s to five times that. Each load
lasts 20 s on a new network, and goodput is the final answers a second after the first 3 s. The three runs were simultaneous, on ten cores each. They stop with the excess still pending.

![Goodput follows the offered load to 10,500 answers a second, and falls to 8,600 at 48,000 offered](goodput.svg)

| Offered transfers/s | Goodput | Answers with status 429 | Highest memory of a validator, MiB |
| --- | --- | --- | --- |
| 4,800 | 4,794, 4,796, 4,806 | 0 | 120 |
| 7,200 | 7,217, 7,198, 7,166 | 0 | 127 |
| 9,600 | 9,765, 9,805, 9,909 | 10, 0, 325 | 163 |
| 14,400 | 10,478, 10,436, 10,587 | 12,833, 14,936, 15,545 | 175 |
| 19,200 | 9,991, 10,004, 10,122 | 24,430, 22,943, 24,056 | 176 |
| 28,800 | **9,091, 8,871, 8,861** | 33,607, 33,134, 24,709 | 176 |
| 48,000 | **8,595, 8,703, 8,579** | 41,132, 45,770, 61,295 | 178 |

The goal is 90% of the peak at every higher load, and the script exits 1 because it is missed: goodput is 84 to 87% of the peak at three times the capacity, and 81 to 83% at five times.
No answer was wrong, and memory stayed far below its cap of 512 MiB.

### Recovery from a partition

`scripts/faults/partition.py bin/snownet records --nodes 90 --rate 5000 --cut-seconds 15 --split sites` separates all three sites for 15 s, which leaves 75,000 transfers waiting.

| | Three runs | Goal |
| --- | --- | --- |
| Every transfer sent after the heal takes at most 2 s (P3 of the audit) | Pass, pass, pass | Pass |
| Every validator accepts blocks again after | 1.13, 0.94, 0.87 s | 3 s |
| The whole backlog is answered after | 4.72, 3.91, 4.47 s | 5 s |

The margin is small, and **the limits need spare CPU**. Of three further runs, two passed, with the backlog answered after 4.49 and 4.11 s. In the other, steal time was 130% of the CPU time used:
a transfer took **6.2 s**, the last validator resumed after **3.3 s**, and the backlog took **7.0 s**.

### Signatures

`go test ./internal/payments/signature -run '^$' -bench 'VerifyAll/.*/size=1000$' -cpu 1 -count 3`, in µs a signature. The
goal is twice the speed of `curve25519-voi` on distinct keys.

| Machine | Senders | `curve25519-voi` | snownet | Speed-up of the median |
| --- | --- | --- | --- | --- |
| Zen 3 | Distinct | 18.1, 18.2, 18.6 | 6.3, 5.6, 5.4 | 3.3 |
| Zen 3 | Zipf | 17.8, 18.2, 18.4 | 4.3, 4.4, 4.1 | 4.3 |
| Zen 5 with IFMA, busy with other work | Distinct | 14.7, 19.8, 15.8 | 1.8, 2.5, 1.8 | 8.8 |
| The same | Zipf | 14.6, 18.3, 14.6 | 1.4, 1.7, 1.6 | 9.1 |

The processor decides the backend at run time: AVX-512 IFMA, then AVX2 with FMA, and otherwise `curve25519-voi` itself. On distinct keys that last path is about as fast as the library.

### Commands and API calls

`scripts/time-commands.sh bin/snownet VALIDATORS ACCOUNTS TRANSFERS`, one run each, in milliseconds.

| | `4 1000 10000` | `60 1000000 2000000` |
| --- | --- | --- |
| `generate` | 317 | 5,843 |
| `up`, and again after `down` | 365, 371 | 1,138, 1,379 |
| `status`, `balance`, `logs` | at most 23 | at most 57 |
| `transfer` | 108 | 164 |
| `replay` of one second | 1,591 | 1,913 |
| `audit` of the whole chain | 208 | 5,730 |
| `keys export` of every account | 21 | 2,390 |
| `snapshot save` | 26 | 389 |
| `add`, `restart`, `drain` of one node | 4,122, 1,079, 3,558 | 4,678, 1,139, 3,930 |
| `down` | 819 | 928 |
| Any of eight `GET` calls, with the start of `curl` | at most 12 | at most 18 |

`add` and `drain` wait for 32 blocks, the delay of a roster change.

`taskset -c 0,1 go run ./cmd/snownet demo` takes 54 s with an empty build cache and 7 s with a warm one. With the empty cache on a busy machine (load average 16 to 27) it took 68 s.
None of these includes the download of modules.

## Many machines

333 one-core AMD EPYC virtual machines in three sites with round trips of 30, 50 and 70 ms, and an MTU of 60,000. Their speeds differ by up to a factor of two, and their
traffic goes through tunnels that use the same cores. Each site has a load generator on a four-core machine of its own. The chain is new, and a run lasts 10 to 30 s.

```sh
snownet up --hosts hosts.txt --nodes 1332 --accounts 1000000
snownet replay --from-sites --rate 5000 --duration 12s --results results.csv
snownet audit --results results.csv
```

Unless a row says otherwise, there are 1,332 validators at 5,000 transfers/s. [journal/dense-runs.md](dense-runs.md) has the runs of other builds.

| Run | p50, ms | p99, ms | Goal for p99 | Slowest, ms | Median machine busy |
| --- | --- | --- | --- | --- | --- |
| Steady | 281, 334, 355 | 406, **632**, **989** | 500 | 647, 759, 1,255 | 47 to 51% |
| The same in release 1 | 5,014 | 24,216 | | | 97% |
| 2,000 validators, six a core | 744 | **1,535** | 700 | 1,918 | 54% |
| 1% packet loss | 350 | **648** | 600 | 936 | |
| A fifth and the proposer paused for 5 s | 289 | 760 | | 964 | |
| One site cut off | 318 | **2,423** | 700 | **4,694** | |
| 20 nodes join | 340 | **622** | A fifth above steady | | |
| `--proposers 3` | 457 | 694 | 800 | 1,020 | 58% |
| The same with a fifth paused | | | | 1,405, 1,407, 1,594 | |
| 666 validators at 20,000/s | 396, 367 | **719, 749** | 700 | 1,094, 1,172 | |

Bold figures miss their goal. In a steady run a validator sends 80 to 86 queries a second, uses at most 135 MiB, and accepts at least 98% of the blocks on its own rounds.
Most slow seconds are at the start of the load. The interval then stretches, and shrinks again only slowly. From 4 s after a site's cut, each second's p99 is 425 to 675 ms.

After a three-way partition of 15 s, the slowest transfer sent after the heal took 1,789 and 1,766 ms in two runs, within P3's 2 s. The backlog was answered after **14.3 s**, against a goal of 8 s.
The [audit](../docs/audit.md#audit-during-faults) exempts that backlog, and the transfers during a site's cut, because they were sent with under 80% of the roster connected. So its pass does not mean that they took at most 2 s.

| Offered transfers/s | 10,000 | 15,000 | 30,000 | 65,000 |
| --- | --- | --- | --- | --- |
| Goodput | 10,337 | 11,635 | 10,875 | **8,390**, which is 72% of the peak |

From 30,000/s the excess gets 429. No validator passed 180 MiB.

### A smaller network

The same layout with 63 machines, and two-core load generators.

| Run | p50, ms | p99, ms | Slowest, ms |
| --- | --- | --- | --- |
| 126 validators, MTU 1,500 | 237 | 358 | 440 |
| The same in release 1 | 455 | 585 | 667 |
| 252 validators, MTU 1,500 | 281 | 708 | |
| 315 validators | 405, 305 | 1,391, 591 | **2,126**, 785 |
| The same without probes, promises and acknowledgements, alternately | 271, 283 | 399, 487 | 608, 768 |
| 315 validators for 75 s; a tenth omits transfers, and a twentieth has slow links | 331 | **1,064** | **2,035** |

The [defences against sick validators](../docs/architecture.md#replacing-a-proposer) should cost at most 5% of the p99, and on machines this busy they cost **21% or more**. They add 2% to the CPU time.
The goal for the last row is a p99 of 1 s within P3.

### Simulated

With 10,000 simulated validators on infinitely fast machines at 500/s (`snownet sim load --nodes 10000 --cost-scale 0 --rate 500 --duration 2s`), p50 is 182 ms and p99 264 ms, at 97 queries a second.

### The full-size check

The check of 2,000 validators on a chain of 50 million transfers has run only on release 1; [journal/scale-runs.md](scale-runs.md) has those results.
The first host in `hosts.txt` generates the chain and is the only archive.

```sh
snownet generate --hosts hosts.txt --transfers 50000000 --accounts 1000000 --nodes 2000 --archive 1
snownet up
scripts/faults/scale.py ./snownet records/steady --seconds 150 --max-p99-ms 1000
scripts/faults/scale.py ./snownet records/pause --seconds 21 --fault pause
scripts/faults/scale.py ./snownet records/churn --seconds 36 --fault churn
scripts/faults/scale.py ./snownet records/other --seconds 36    # meanwhile, cut the network or the power
```

Each phase is one replay under `audit --follow`. `scripts/faults/record_partition.py` tells the audit of a real partition.
