# Runs on the small network

The small network is 150 one-core virtual machines with 600 validators, in three sites with round trips of 30, 50 and 70 ms. Each site has a four-core load generator.
Latencies are p50/p99/slowest in ms. Every run has a new seed, 1,000,000 accounts, Zipf senders and 3% double-spends.

## First round

**Question.** One machine shows CPU costs, but with at most 100 validators it runs neither the relay's trees between machines, nor staggered sampled rounds, nor collectors at their real load, and
it has no hypervisor or tunnel on each core. With those, what rate do large blocks, verdicts and chunks carry, which machine sets the pace above it, and what does release 3 carry on the same machines?
150 machines are the fewest with four validators each and sampled evidence, with room for a tenth to fail.

The machines were Zen 5 with AVX-512 IFMA. Each row is one run of 8 to 20 s, in this order on one chain, of `59cd5492`. The runs at 5,000/s, and the steady ones at 30,000/s and 50,000/s, were audited. No replay saw a wrong answer.

| Run | This build | Median machine busy | Release 3 |
| --- | --- | --- | --- |
| 5,000/s, the first 4 s | 220/595/671 | | 273/423/587 |
| 5,000/s | 174/266/524 | 43% | 261/383/539, 46% |
| 15,000/s | 244/411/635 | | 513/1,041/1,547 |
| 30,000/s | 345/586/785 | 53% | Carries 12,400 of 25,000/s |
| 50,000/s from idle | **Carries 20,300/s,** with 6 demotions; the audit fails P3 | 63% in the first 3 s, then 78% | |
| 75,000/s | **Carries 20,200/s,** with 13 demotions | | |
| 30,000/s, the proposer's machine paused for 5 s | 357/1,755/**3,773** | | |
| A fifth of the machines paused for 5 s | 345/**1,140**/1,982 | | |
| A tenth killed for 5 s | 345/739/1,302 | | |
| A fifth with 200 ms of delay and 5% loss | 1,473/**9,044**/**13,897** | | |
| `--recheck 0.2` | 349/687/1,397 | | |

A profile of all machines in the collapse at 50,000/s showed two costs that one machine hides. Page faults took 12% of a core, since the first touch of a page goes to the hypervisor. And
the nonces of hot accounts took 15%: overload reorders them, which makes every validator's execution slower, which deepens the overload. The tunnel took 10%.

The collapse's hop traces were lost, because I released the machines before checking that the operator's files had been copied.

## Second round

**Question.** The first round's collapse and its page faults do not occur on one machine. Do the changes since then end it, and keep 2 s under the faults? Does 30,000/s hold
without IFMA, and during a rolling upgrade between two builds? Where does the time of a join and of a restart go at this size?

New Zen 5 machines ran `9d7d0446`. Each row is one run, in this order. All runs with IFMA were audited, and passed P1 and P2. P3 failed in the two whose slowest transfer is bold.

| Run | Latency | Median machine busy |
| --- | --- | --- |
| 5,000/s, the first 4 s | 179/345/592 | |
| 5,000/s for 12 s | 170/284/585 | 40% |
| 30,000/s for 15 s, the machines' first heavy load | 905/**2,755**/**7,693**, with one demotion | 75% |
| 50,000/s from idle, for 15 s | 394/671/1,080 | 62% |
| 30,000/s for 20 s, twice | 271/478/774 and 273/507/1,101 | 52% |
| The proposer's machine paused for 5 s | 353/**2,114**/**3,500**, with two demotions | |
| A fifth of the machines paused for 5 s | 286/671/1,190 | |
| A fifth with 200 ms of delay and 5% loss | 304/**1,028**/1,838 | |
| One node added, which took 14.6 s | 287/539/1,151 | |
| A rolling upgrade to another build for 60 s, which reached 240 nodes in 75 s | 307/690/1,385 | |

A new network on the same machines then ran with `GODEBUG=cpu.avx512f=off`. These runs were not audited.

| Run | Latency | Median machine busy |
| --- | --- | --- |
| 30,000/s for 20 s | 308/906/1,824 | 55% |
| 50,000/s for 12 s | 417/**1,014**/1,519 | 64% |
| 150,000/s for 7 s | **Carries 23,600/s** on average, with 6 demotions and 2.1 million refusals | 71% |
| 30,000/s for 8 s, 5 s after that backlog | 359/824/1,441 | |

In the first heavy load a fifth of the validators fell 3 to 8 s behind, and stolen time rose from 7% to 19% at the 80th percentile. The later runs at a higher rate had neither. So the
likely cause is still the first touch of the guests' memory, now by the page cache. That was not proven. In the pause, the takeover took 700 ms, and the successor was then demoted for its first large block.

## Third round

**Question.** Three changes were inferred from the second round's traces, and neither the simulator nor one machine reproduces their cases: the deadlines after a takeover, duplicate chunks on
saturated machines, and restarts that pass stragglers. Do they work? And does 30,000/s hold three times for 20 s from a cold start, with release 3 on the same machines?

New machines with IFMA ran `7030be9f`. Some lacked AVX-VNNI, so not all were Zen 5. Each row is one audited run, in this order. All passed P1 and P2, and P3 unless the slowest is bold.

| Run | Latency | Median machine busy |
| --- | --- | --- |
| 30,000/s for 20 s, as the first load | 270/576/1,299 | 48% |
| The same twice more | 264/873/1,710 and 292/570/1,058 | 48% |
| 5,000/s | 170/324/782 | 39% |
| 50,000/s for 15 s | 1,129/**2,929**/**7,277**, with 39,100/s accepted and no demotion | 75%, and 98% at the 95th percentile |
| 30,000/s, the proposer's machine paused | 385/**2,202**/**3,483**, with one demotion | |
| Its validators killed | 345/**1,475**/**2,147** | |
| 5,000/s, two minutes later | 225/582/1,071 | |
| Release 3 right after that, not audited: 5,000/s for 4, 12 and 12 s | 413/764/958, 470/805/1,415 and 391/712/1,066 | |
| Release 3 at 30,000/s | Carries 8,200/s | |

Both builds were much slower at the end than in the earlier rounds, so the machines had probably slowed. I did not time a rolling restart.

**The takeover is still too slow.** The successor is no longer demoted. But it built its first block 800 ms after the last one, and its second, of 9,442 transfers, took 377 ms to leave its machine. Later ones
of 8,000 to 12,000 took 65 to 218 ms. So one core that verifies, builds and sends a backlog sets the pace, and the backlog drains in 3 s. Untried: a ramp of the block size after a takeover, and a backup that holds
the batches before it needs them.

## Four validators a core on one machine

`scripts/measure_dense.py` on 32 idle Zen 3 cores, 8 s for each rate, alternately with release 3, all audited. [Performance](../docs/performance.md#four-validators-a-core) has this build's figures, of `0d1e8d2c`: 55,000/s passed three times, and
65,000/s missed three times. Release 3 had a p99 of 982, 642 and 423 ms at 20,000/s, and of 2,167, 2,941 and 3,725 ms at 25,000/s. So the gain is at least 2.2 times.

## Fourth round

**Question.** The takeover, the handover, the window and the relay have changed since the third round, and a real power loss, a real cut and real stolen time exist only on real machines. At 30,000/s, do the
faults of P3 now stay within 2 s? Does the network keep its goodput at three times its capacity, and a rolling upgrade keep P3? 150 machines are the fewest that sample.

New machines, of which at least some lacked AVX-512, ran `9ce15264`. Each row is one run at 30,000/s unless it says otherwise. **None was audited,** since the machines were lost before the audit, the overload and the rolling upgrade. No replay saw a wrong answer.

| Run | Latency |
| --- | --- |
| 20 s, as the first load | 287/544/858 |
| The proposer's machine paused for 5 s | 292/**1,277**/**2,175** |
| A fifth of the machines paused for 5 s | 311/892/1,627 |
| A fifth with 200 ms of delay and 5% loss | 348/**1,668**/**2,879** |
| `--recheck 0.2` | 305/568/825 |
| 50,000/s from idle for 15 s | 420/800/1,275 |
| A tenth of the machines lose power, and start again after 4 s | 339/745/1,350 |
| One site's validators cut off for 8 s | 337/1,562/2,937 |
