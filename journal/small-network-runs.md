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

## Fifth round

**Question.** The full-size check has never run with 10,000,000 accounts or a long chain, and one machine has neither the page faults nor the shared disk of a real host. Does each of its steps
work on real machines, so that the full network needs one attempt? What do uniform senders cost there? And the fourth round left the overload, the rolling upgrade and the three-way partition unmeasured.

New machines with IFMA ran `0625566b`, with 10,000,000 accounts on a generated chain of 50,000,000 transfers. `generate` took 161 s on eight cores, and `up` 14 s. Each row is one run, in this order.
The first two and the last two ran under `audit --follow`, which passed. The others were not audited, and no replay saw a wrong answer.

| Run | Latency | Machines busy, p50/p95 |
| --- | --- | --- |
| 5,000/s for 10 s | 160/273/529 | 36/64% |
| 30,000/s for 40 s | 257/662/1,067 | 48/64% |
| The same with uniform senders | 269/706/1,334 | 51/69% |
| 30,000/s for 16 s, the proposer's machine paused for 5 s | 271/913/1,190 | 53/75% |
| The same, a fifth with 200 ms of delay and 5% loss for 7 s | 263/953/1,355 | 48/65% |
| 50,000/s with uniform senders for 20 s | 1,345/**3,752**/**6,362**, with one demotion | 83/96% |
| 150,000/s for 8 s, then 30,000/s for 25 s | **Carries 38,500/s,** with two demotions | 77/96% |
| A rolling upgrade at 30,000/s right after that, which took 92 s | 556/**1,860**/**4,298** | 67/81% |
| 5,000/s and a three-way partition of 17 s | New transfers within 1.8 s, and **the backlog about 5 s** after the heal | |
| 5,000/s and a power loss on every validator's machine | Answers resumed 12 s after the agents' start | |

`release push` put 53 MB on 150 hosts in 9 s. The archive's host kept its data outside the file system that a power loss rolls back, which is too small for the chain. The round used 51 core-hours.

## Sixth round

**Question.** The restart order, the last heartbeat and the fix of false omissions were shown only in the simulator. Does a rolling upgrade now keep P3 at 30,000/s, does an overload demote nobody, and does each fault of P3
stay within 2 s in an audited run? A second set of machines answers what an MTU of 1,500 costs.

New machines with IFMA ran `2d1e9c79`. Each row is one audited run at 30,000/s unless it says otherwise, in this order. All passed, but for P3 in the overload.

| Run | Latency |
| --- | --- |
| 20 s, three times from a cold start | 264/489/821, 246/392/651, 250/415/822 |
| A fifth of the machines paused for 5 s | 252/727/1,456 |
| A fifth with 200 ms of delay and 5% loss, for 8 s of 18 | 288/**1,073**/1,723 |
| `--recheck 0.2`, of whose 179,808 checks 3,976 got no answer and none a different one | 277/498/792 |
| A rolling upgrade to a stripped build of the same source, which took 73 s | 326/729/1,136 |
| A tenth of the machines lose power, and start again after 4 s | 273/526/816 |
| The proposer's machine loses power | 244/761/1,248 |
| One site really cut off for 9 s | 253/932/1,795 |
| 5,000/s and a three-way partition of 17 s | The backlog ended about 4 s after the heal. The slowest transfer of the heal's second took 2,026 ms, and later ones at most 1,353 |
| 50,000/s from idle for 15 s | 375/836/1,244 |
| 150,000/s for 8 s, then 5,000/s | **Carries 31,700/s,** or 65% of the row above, **with three demotions** |

So the upgrade is fixed, and the overload is not: the false omissions were only one cause of its demotions. I took no profile of it. The fifth round's profile at 50,000/s had the validators' system calls, SHA-256 and the ledger's look-ups at about a tenth each.

At an MTU of 1,500, new machines with IFMA ran the same build. All four audits passed.

| Run | This build | Release 3 |
| --- | --- | --- |
| 5,000/s for 10 s | 185/340/502 | 316/476/781 |
| 15,000/s for 10 s | 204/302/578 | |
| 30,000/s for 15 s | 285/**1,010**/1,323, and a p99 of at most 511 ms after its first 3 s | |

The two sets used 58 core-hours.

## Seventh to tenth round

**Question.** The simulator shows a slow fifth and a failed proposer, but neither the rolling restart's delay nor the overload's costs. What causes those on real machines, and does each change then work there?
Each round had new machines with IFMA, and was given back after 10 to 13 minutes. Each figure is one run of 10 to 50 s. No replay saw a wrong answer.
Only the seventh round's overload and power loss were audited: P1 and P2 passed, and P3 was `unchecked`. The four rounds used 141 core-hours.

| Round | Machines and build | Run | Result |
| --- | --- | --- | --- |
| 7 | Zen 4, `df078c00`, `--verify all` | 5,000/s; 30,000/s | 187/371/605; **carries 19,500/s** |
| | The same, `budgeted` | 35,000/s; 50,000/s | 327/699/1,286; 667/**1,254**/1,970 |
| | | 35,000/s: the proposer's machine paused with a fifth; a rolling restart | 468/**1,625**/**2,919**; 643/**2,257**/**6,846** |
| | | 100,000/s for 25 s | **Carries 33,900/s** |
| | | 5,000/s, a fifth at 60 IOPS | 922/**1,667**/**2,231** |
| | | 5,000/s, 141 machines lose power | New transfers took under 2 s again about 10 s after the agents' start |
| 8 | Zen 4 with much stolen time, `413e8ade`: shared signatures, slow validators avoided | 30,000/s; 50,000/s | 393/977/1,521 with **68%** sampled acceptances; **carries 30,000/s** |
| | With even blocks and the first change of admission | 5,000/s; 30,000/s; 40,000/s | 178/321/531; 446/**1,322**/**2,254**; 545/**1,660**/**2,967** |
| | | 50,000/s; 100,000/s for 10 s | **Carries 28,300/s and 28,600/s,** with the median machine 67 and 74% busy |
| | | 5,000/s: a fifth at 60 IOPS; the same fifth paused | 192/565/850; 190/578/980 |
| | | 25,000/s, a fifth with a third of its core | 341/**1,499**/**2,694**, with a demotion |
| | `budgeted`: that build, and `df078c00` | 50,000/s | 910/**2,006**/**3,691**, and **carries 37,100/s** |
| 9 | Zen 5, `9895dffb` | 40,000/s, three networks | 385/748/1,004, 352/854/1,202, 379/852/1,046 |
| | With `GOMAXPROCS=2`, alternately | The same | 498/**1,096**/1,582, 519/**1,149**/**2,025**, 340/688/1,330 |
| | | 50,000/s | 408/820/1,130 |
| | | 33,000/s: the proposer's machine paused with a fifth; a rolling restart | 461/**2,010**/**4,622**; 388/**1,649**/**3,521** |
| | | 65,000/s for 25 s; 130,000/s for 15 s | **Carries 37,700/s and 40,100/s,** each with a demotion |
| | | One entry validator: 15,000/s; 5,000/s with 100 ms more to its collectors and back | The slowest took 639 and 452 ms |
| 10 | Zen 5, `f70eea5e` | 30,000/s without IFMA | 294/559/709 |
| | | 40,000/s; 50,000/s | 273/436/608; 418/**1,200**/1,669, with a generator that lagged by 553 ms |
| | | 40,000/s: a fifth with a third of its core; with 200 ms of delay and 5% loss; paused | 297/854/1,477; 286/955/1,787; 268/856/1,520 |
| | | 40,000/s, the proposer's machine paused with a fifth, twice | 323/**1,265**/**2,098**; 354/**1,610**/**2,390** |
| | | 40,000/s, the first 42 s of a rolling restart | 387/**2,057**/**3,083**, in its first seconds, in which a generator stalled for 2.5 s |
| | | 75,000/s for 25 s; 150,000/s for 12 s | **Carries 40,200/s and 40,300/s,** without a demotion |

**Stolen time, not the Go scheduler, delays the relay.** A node on one core has one Go thread, which does not poll its sockets during a signature check. So I expected a second thread to shorten each hop, and it did not.
At 50,000/s in the eighth round, the 90th percentile of a hop within a site was 54 ms where the hypervisor took under 8% of the receiver, and 172 ms elsewhere. The stolen share itself grew with the load, from 2% to 10% of the median machine.

**A slow core** is a real-time process that spins for 8 ms of every 12.

## Eleventh round

**Question.** Does the final code keep P3 three times out of three at four fifths of its capacity, and its goodput through a whole minute of overload on a pruned history? What does an upgrade from release 4 cost under load?

New Zen 5 machines with IFMA ran release 4, and then `e61d5133`. Each figure is one run, in this order. No replay saw a wrong answer.
Six runs were audited, and passed P1 and P2: the upgrade, 50,000/s, the third pause, the restart, 150,000/s and the last one. Only the run at 50,000/s passed P3. The round used 69 core-hours.

| Run | Result |
| --- | --- |
| Release 4: 5,000/s; 50,000/s | 161/239/342; 749/**1,313**/**2,448** |
| Its upgrade at 30,000/s, by its own agents and command, which took 85 s | 811/**7,971**/**14,172**, with three demotions |
| 5,000/s; 40,000/s; 50,000/s | 170/273/558; 436/**1,184**/1,902; 396/652/1,133 |
| 40,000/s, the proposer's machine paused with a fifth | 431/**1,791**/**2,654**, 441/**1,646**/**2,198**, 499/**1,949**/**3,117** |
| 40,000/s, the proposer's machine loses power | 341/**1,320**/1,772 |
| 40,000/s, a fifth at 60 IOPS | 322/793/1,543. `status` named all 116 of them, and 16 others |
| 40,000/s, the first 77 s of a rolling restart of 103 s | 456/**1,630**/**3,608**, with a demotion |
| 75,000/s for 60 s | **Carries 40,900/s,** with a demotion and 337 MiB. About 15 s later, 5,000/s took 154/246/394 |
| 150,000/s for 60 s | **Carries 27,200/s, with 27 demotions** and 337 MiB. About 30 s later, 5,000/s took 167/291/389 |
| 5,000/s, all machines lose power | 80% served again 4.6 s after the first start. New transfers took up to **3,148** ms in the next second, and under 2 s afterwards |

**A long overload has a second phase,** which the runs of 12 to 25 s never reached. The last one answered about 41,000/s for 110 s, and then mostly 10,000 to 25,000/s. In that phase the look-ups became fewer, while the pooled transfers rose from 90,000
to 350,000, the resends grew tenfold, and blocks held a third as many transfers. The ten busiest accounts kept their share of the answers.
[The next round](#twelfth-round) traced it. Transfers that wait at a limit on gaps would fit, and would also explain the demotions as omissions. The same pattern on the full network makes my guess about its look-ups doubtful.

**The upgrade** was not traced. By reading, validators in the mode `shared` give no verdicts, so those of release 4 verify most signatures themselves, four times on each machine.

## Twelfth round

**Question.** On one machine, the busiest account reaches its gap limit in a long overload, but with 24 validators the goodput falls only if a generator is slow. Is that the second phase of 600 validators, which hold far more transfers
in flight, and does the bound on a reordered account's lead end it? What does the upgrade from release 4 cost once the new collectors gather verdicts for it?

New machines with IFMA ran these in this order, each on a new network, after 10 s at 40,000/s. The first three overloads had a build that logged its queues. No replay saw a wrong answer. The round used 87 core-hours.

| Run | Result |
| --- | --- |
| 150,000/s for 60 s, before | 42,000/s for 55 s, **9,000 to 29,000/s for 80 s,** and then 39,000/s, with **10 demotions.** Stopped after 198 s, at 32,500/s |
| With the validators' two changes | 54,000/s for 155 s, and **7,000/s for the last 60 s.** 41,000/s in all, and no demotion |
| With the Pool's change too | 52,000/s for 165 s, and about 19,000/s for the last 20 s. 47,700/s in all, and no demotion |
| The same without the logging, after 10 s at 50,000/s | **6,000/s for 10 s,** 52,000/s for 160 s, and 16,000/s for the last 20 s. 46,200/s in all. Demotions were not counted. 3 s later, 5,000/s took 161/277/409 |
| Release 4's upgrade at 30,000/s, with verdicts from the new collectors | 393/**4,125**/**6,101** |
| The same without them | 376/**1,596**/**3,422** |

[The second phase](bugs/bug-long-overload-reaches-gap-limit.md) is the gap limit, and [the upgrade's delay](bugs/bug-upgrade-under-load-is-late.md) is not the missing verdicts.

**The fourth run began badly, which I have not traced.** Its 50,000/s came seconds after `up`, and took 5,804/**8,057**/**9,619**. The three runs at 40,000/s had a p99 of about 650 ms, and I have no such cold start of the earlier build.
Its audit was stopped after a minute, at a sixth of the transfers. I did not measure the capacity of these machines.

## The figures in detail, at `f21ef4da`

### Many machines

600 validators on 150 one-core AMD EPYC virtual machines with AVX-512 IFMA, at an MTU of 60,000. Their traffic goes through tunnels that use the same cores, and the hypervisor takes
12 to 21% from the machine at the 95th percentile. Each site has a load generator on a four-core machine. A run lasts 12 to 20 s, and all passed P1 and P2 of the audit.

```sh
snownet up --hosts hosts.txt --nodes 600 --accounts 1000000
snownet replay --from-sites --rate 30000 --duration 20s --results results.csv
snownet audit --results results.csv
snownet explain --heights 200-300    # which machines delayed those blocks
```

| Run | Latency | Median machine busy |
| --- | --- | --- |
| 5,000/s | 170/324/782, 225/582/1,071 | 39% in the first |
| 30,000/s | 270/576/1,299, 264/873/1,710, 292/570/1,058 | 48% |
| 50,000/s | 1,129/**2,929**/**7,277** | 75% |
| 30,000/s, the proposer's machine paused for 5 s | 385/**2,202**/**3,483** | |
| 30,000/s, its validators killed | 345/**1,475**/**2,147** | |

At 30,000/s over 98% of the acceptances rest on a validator's own sampled rounds. The machines' speed changes within minutes, and between sets of machines.
[The journal](small-network-runs.md) has slightly older builds on other sets, with 50,000/s at a p99 of 671 ms, more faults, a rolling upgrade, runs without IFMA, and an overload that halved the goodput.
