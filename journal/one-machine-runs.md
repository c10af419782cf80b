# Runs on one machine

[docs/performance.md](../docs/performance.md) has the method and the current figures. This lists the commit of each, and every run of an earlier build. Unless stated, the machine is an otherwise idle
32-core AMD EPYC (Zen 3, no AVX-512 IFMA). Steal is the time that its virtual CPUs waited for the host, as a share of the CPU time that they used. It varied from 0.1% to 145% within an hour.

| Current figures | Commit |
| --- | --- |
| Latency, cost and stages, alternately with release 1 (`49ffe45`) | `11545cb` |
| Goodput, partition, idle, commands, `demo` | `eaddc85`, with the same engine |
| The last series of `250 2000 10`, and the further partition runs | `94969a6`, after `464995a` and `55a7648` changed races and pacing. Nothing else was repeated, and nothing ran after `2a92c08` |
| Signatures on Zen 3 | `c6a6924`, with the same verifier |
| Signatures on Zen 5 | An earlier build; [signature-verification](signature-verification.md) |

## Against the baseline

Today's `scripts/measure-load.sh` for both builds, alternately with the [baseline](baseline.md) (`44165e9`).

| Arguments | Build | p50, ms | p99, ms | CPU a transfer, µs | IP packets a second |
| --- | --- | --- | --- | --- | --- |
| `250 2000 10` | Baseline | 1,343, 995, 827 | 2,206, 1,340, 1,201 | 72.4, 68.9, 68.7 | 823, 841, 845 |
| | `6be8fd3` | 192, 182, 189 | 285, 278, 287 | 27.7, 26.6, 25.7 | 257, 256, 253 |
| | Baseline, second series | 1,206, 730, 785 | 2,073, 939, 969 | 71.3, 65.4, 67.6 | 824, 864, 865 |
| | `8bd67d7`, the engine of `11545cb` | 192, 189, 186 | 288, 283, 278 | 28.1, 24.2, 25.2 | 256, 253, 253 |
| `60 10000 10` | Baseline | 447, 389, 387 | 629, 473, 470 | 38.5, 36.8, 37.8 | 1,061, 1,113, 1,118 |
| | `6be8fd3` | 182, 188, 188 | 266, 271, 276 | 12.3, 11.9, 12.0 | 396, 397, 398 |
| | Baseline, second series | 375, 374, 384 | 456, 457, 467 | 35.5, 35.6, 35.9 | 1,127, 1,133, 1,130 |
| | `8bd67d7`, the engine of `11545cb` | 181, 183, 181 | 261, 263, 258 | 11.5, 11.0, 11.1 | 396, 397, 397 |

With 250 validators the baseline saturates the machine, delays the load generator, and failed the audit in the first run of each series. Steal was 7, 5 and 2% for the baseline, and 4, 0.6 and 0.2% for `6be8fd3`.
In the second series it was at most 3%. The p50 of `60 10000 10` at `11545cb` is 13 ms above that at `8bd67d7`. Each series had a new virtual machine, and the cause was not isolated.

## Goodput

`scripts/faults/goodput.py`, as offered load: goodput. **Every run missed the goal of 90% of the peak.** In each, the excess got 429, no answer was wrong, and no validator passed 181 MiB.

| Commit | Steal | Curve | Lowest share of the peak |
| --- | --- | --- | --- |
| `9bb5c4f`, 10 s a load | 18% | 10,000: 5,676; 15,000: 5,354; 20,000: 6,655; 30,000: 4,177; 40,000: 1,094; 60,000: 3,726; 100,000: 2,568 | 16% |
| `363bc9e` | 6% | 3,500: 3,465; 5,250: 5,430; 7,000: 5,567; 10,500: 5,315; 14,000: 6,202; 21,000: 4,358; 35,000: 3,401 | 55% |
| `15c25b6` | 0% | 9,000: 9,005; 12,000: 9,827; 18,000: 8,759; 30,000: 9,167 | 89.1% |
| The same | 0% | 9,000: 9,234; 12,000: 9,621; 18,000: 9,341; 30,000: 8,617 | 89.6% |
| The same | 0% | 9,000: 9,191; 12,000: 9,634; 18,000: 9,330; 30,000: 8,652 | 89.8% |
| `eaddc85`, three runs | 0% | The current figures, up to 48,000 | 82, 83, 81% |

The script first assumed a capacity of 14,000, more than twice what these cores answered. In the first two builds most of the loss came when the load began: at 35,000/s nothing was answered for 4 s, and little for 10 s.
`c1066b3` refuses sooner and `50943b1` caches look-ups. With them the capacity measured 9,600, which became the script's default. The peak at `eaddc85` is 9% higher, so the highest load is 4.6 times the peak.

Two losses remain at three to five times the capacity. The first 2 to 4 s still deliver little, and from then on the rate is about 9,000, which is 14% under the peak.

## A three-way partition

`scripts/faults/partition.py --nodes 90 --rate 5000 --cut-seconds 15 --split sites`. The limits are 2 s for a transfer sent after the heal, and 5 s for the backlog.

| Commit | Steal | Last validator resumes, s | Slowest transfer under P3, ms | Backlog answered, s |
| --- | --- | --- | --- | --- |
| `9bb5c4f` | 23% | 1.99 | **4,291** | **5.32** |
| `363bc9e` | 122% | **4.45** | **12,887** | **13.63** |
| `c6a6924` | 0.5% | 1.69 | **2,132** | 4.57 |
| `15c25b6` | 8% | 1.64 | **3,466** | **5.35** |
| `eaddc85` | 0.1, 0.2, 0.2% | 1.13, 0.94, 0.87 | 1,999, 1,999, 1,973 | 4.72, 3.91, 4.47 |
| `94969a6` | 130, 7, 0.1% | **3.29**, 0.85, 1.11 | **6,190**, 1,954, 1,994 | **7.00**, 4.49, 4.11 |

The audit's slowest transfer is close to 2,000 ms in any run that passes, because it also counts the transfers that were sent during the cut and still answered in time. At `eaddc85`, of those sent from the second of the heal on,
the slowest took 1,376, 1,014 and 939 ms from sending to the answer.

At `c6a6924` the first new transfers were decided 1.1 s after the heal, but the slowest validators answered those blocks 1.3 s later, while blocks of 4,000 overdue transfers arrived every 140 ms.
Since `2d717a7` the backlog starts more slowly for the first 1.75 s.

## Earlier figures

One run each at `0178ff5`, alternately with release 1, at load averages of 10 to 33.

| Arguments of `measure-load.sh` | p50, ms | p99, ms | Share of a core | Datagrams sent | Log syncs | Peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| `250 2000 10` | 186 | 297 | 4.1% | 228/s | 10/s | 127 MiB |
| The same in release 1 | 356 | 472 | 4.8% | 849/s | 13/s | 127 MiB |
| `60 10000 10` | 179 | 264 | 9.1% | 324/s | 14/s | 141 MiB |
| The same in release 1 | 277 | 366 | 9.9% | 818/s | 19/s | 140 MiB |
| `40 0 6`, idle | | | 1.7% | 77/s | 2/s | 100 MiB |

At `c6a6924` an idle validator used 0.9% of a core. The first transfer took 121 ms, and the next 20 took 110 to 169 ms, except one of 327 ms.

`scripts/time-commands.sh`, in milliseconds, at the small size / the large size. With 60 validators `generate` and `up` are slower than in release 1.

| | Release 1, before `8ff818c` | `c6a6924` |
| --- | --- | --- |
| `generate` | 467 / 4,120 | 266 / 5,302 |
| `up` | 340 / 831 | 351 / 1,276 |
| `transfer` | 128 / 245 | 74 / 169 |
| `replay` | 1,600 / 2,023 | 1,581 / 1,898 |
| `audit` | 158 / not run | 197 / 5,190 |
| `keys export` | 16 / 2,261 | 19 / 2,139 |
| `snapshot save` | 18 / 292 | 26 / 270 |
| `add` | 4,546 / 4,585 | 3,903 / 4,852 |
| `restart` | 1,023 / 1,313 | 1,002 / 1,183 |
| `drain` | 3,625 / 3,963 | 3,450 / 4,003 |
| `down` | 823 / 877 | 824 / 912 |

Release 1's `demo` took 51 to 57 s on two cores with an empty build cache, and 12 s with a warm one.
