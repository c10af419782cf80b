# A CPU for the simulator

**Problem.** The simulator's processors were infinitely fast. It gave release 1 a p99 of 471 ms at 2,000 validators, while real one-core machines collapsed at four
validators each, and a burst of 4 s left 42 validators on three cores collapsed for good. A run on 333 real machines is too dear to try every idea on.

**Choice.** Each machine is one core with a run queue. A process's turn reads its socket, runs its waiting tasks, and then does one time slice each of submissions and
of signatures. Every piece of work moves the machine's clock, and outputs leave at that clock. The kernel's part of receiving is charged on arrival, even for a datagram that a full socket drops.

## Speed

At 1,332 validators every transfer is executed 1,332 times, so one core needs minutes for a run of 10 s.

| Option | Outcome |
| --- | --- |
| Share one ledger between validators | Not built: the engine owns its state, and faulty releases need their own |
| Share decoded blocks (`Engine.ReceiveBlock`) | Built. Private copies would need about 6 GB in a healthy run, and far more in a collapse |
| 10,000 accounts instead of 1,000,000 | Built. The cost of execution is modelled, so only the skew of the senders matters |
| Machines in parallel shards, in windows of the least link delay, 1 ms | Built. The checker, the clients and the faults run between windows, in shard order, so the result does not depend on the cores |

Release 1 with 1,332 validators at 5,000/s took 30 s for 14 simulated seconds: 153 core-seconds on 11 shared cores.

## Calibration

The targets are one to three runs each on real machines: release 1 on 333 machines, and a prototype with paced, pooled rounds there and on 63 less busy machines (`--cost-scale` 0.8, and 0.78 in the last column).
Cells are the median machine's CPU in percent. The first four columns come from 333 to 666 simulated validators.

| Run | Real | First guess | Dearer syncs and wake-ups | With contention | Chosen |
| --- | --- | --- | --- | --- | --- |
| Release 1, two a machine | 53 | 61 | 52 | 56 | 54 |
| The same at 15,000/s | 79 | | | 79 | 77 |
| Release 1, four a machine | 97, collapse | | | 90, collapse | 89, collapse |
| Prototype, four a machine | 57 | 65 | 60 | 68 | 64 |
| Prototype, six on each of 63 machines | 81 | 78 | 74 | 84 | 78 |
| The same with aligned wake-ups | 70 | 77 | 75 | 86 | 79 |
| The same with a receive interval of 10 ms | 68 | 74 | 70 | 81 | 74 |
| The same without syncs | 64 | 72 | 62 | 71 | 66 |
| The same at a fifth of the rate | 56 | 60 | 59 | 64 | 57 |
| The same with a block every 150 ms | 55 | 66 | 61 | 71 | 66 |

- **The first guess** charged 200 µs of idle polling for each wake-up of the machine, because a bare UDP program's CPU is concave in its packet rate. That made lightly loaded machines too busy. It is now 40 µs.
- **A linear model did not collapse.** With costs close to the second column's, release 1 with 1,332 validators at four a machine ran at 1,056 / 1,375 ms and 84%, and 15,000/s at 550 / 731 ms and 69%. Real
  machines are convex: going from four to six validators multiplied the CPU above idle by 1.65. So a turn for which others wait costs 1.35 times as much. That we blame caches is a guess; the factor is fitted.
- **Misses.** Aligned wake-ups gain nothing in the model and 11 points in reality, probably from batching in the network stack. The longer block interval comes out 11 points too high, level with no syncs
  instead of with a fifth of the rate. The other rows are in the real order. With six on each of 63 machines the slowest machines saturate, so the p99 is 1,105 ms against a real 541 to 863.

At full size, with the chosen costs, as p50 / p99 in milliseconds:

| Run | Real | Model |
| --- | --- | --- |
| Release 1, 666 validators, two a machine | 471 / 671, 53% | 496 / 610, 54% |
| The same at 15,000/s | 1,369 / 2,355, 79% | 1,059 / 1,382, 75% |
| Release 1, 1,332 validators, four a machine | 5,014 / 24,216, 97% | 73% pending and the rest 4,910 / 8,527, 85% |
| Prototype, the same | 362 / 556, 57% | 403 / 577, 62% |
| The same with three proposers | 1,762 / 2,703, 84% | 1,301 / 2,035, 77% |

The last two rows were not among the targets of the fit at this size, and the last not at all.

**The burst.** `--nodes 42 --per-machine 14 --cost-scale 0.2` stands for three fast cores without a virtual network. The scale is chosen so that the control run is healthy: 330 / 511 ms at 88%.
After 25,000/s more for 4 s, release 1 never recovers: 19 s later it answers under 500 transfers a second, and over the run it accepts 40 of 205 proposed blocks. The real run accepted 72 of 552.

## Stolen time, the second sync, and clients in runs

On 496 machines the network collapsed while the median machine had a third of its core free, and the hypervisor took 5% from the median machine, 25% at p95 and 43% at p99.
A log-normal share with σ = 0.95 fits those three. The model takes it from the time in which a machine is runnable, in exponential slices of 3 ms. The slice and the share's lifetime of 30 s are guesses.
The unit costs were fitted on machines that lost time too, so the median's 5% now counts twice.

The sync of the log's end is charged half of a commit's CPU and disk time. That too is a guess, between the [0 to 0.9 ms a block](bugs/bug-ambiguous-log-end.md) measured on one large machine and a whole commit.

The simulator used to send each transfer to a random validator, while the SDK sends runs to two. That decides how many validators pool tallies, so both are now modelled.

## The rules in detail, at `f21ef4da`

### Load on simulated machines

Validators share one-core machines in three sites with round trips of 30, 50 and 70 ms. A machine's processes take turns, and each piece of work delays what
follows it. The fastest machine is twice as fast as the slowest. A validator reads its socket once in `--receive-interval`, and the socket drops datagrams beyond 192.

| Work | Time on the median machine |
| --- | --- |
| Sending a datagram; receiving one | 85 µs; 60 µs |
| Sending or receiving a stream message | 200 µs, and 10 ns a byte |
| Waking a process; one step of its engine | 150 µs; 20 µs |
| A signature in a batch; a client's transfer; executing a transfer | 4 µs; 30 µs; 1 µs |
| A sync of the log; the second one, of its end | 1.1 ms, and 3 ns for each byte written; 0.55 ms. The disk then takes 1.5 to 9 ms for both. |
| Any of these while other processes wait for the core | 1.35 times as much |

`--cost-scale` multiplies all of them. The bulk download of blocks and snapshots, TCP's congestion control, and memory are not modelled.

The hypervisor preempts a working machine in slices of about 3 ms. It takes 5% from the median machine, 25% at the 95th percentile and 43% at the 99th, and
each machine's share changes about every 30 s. `--steal=false` turns that off, and `snownet sim --steal` adds it to a family.

The clients send Zipf-distributed transfers with 3% double-spends, and follow the SDK's rules for refusals and resends.
Like `replay`, each site has one pool, which sends up to 128 transfers to two validators before it moves on. `--spread-clients` sends each to a random
validator instead, so that many more of them have a waiting client.

The command prints the latencies, the engines' stage times, the machines' CPU by kind of work, the traffic of one validator, and the sums of the engines' counters.
`--timeline` adds a row for each second. The run uses every core, and its result does not depend on their number.
On eight cores, 5 s of 1,332 validators at 5,000 transfers/s take 20 s, and 2 s of 10,000 validators at 300/s take a minute. A backlog takes several times as long.

| `--fault` | From `--fault-at`, for `--fault-for` |
| --- | --- |
| `pause-proposer`, `pause-fifth`, `pause-machines`, `stall`, `site-lost` | Pauses the proposer; it and others, up to a fifth; its machine and others, up to a fifth; half of the validators; one site |
| `pause-proposer-machine`, `slow-successor`, `site-cut` | The proposer's machine pauses; its first backup's also runs at half speed; its site is cut off |
| `proposer-machine`, `slow-fifth`, `lossy-fifth` | The proposer's machine loses power; it and others, a fifth of the machines, get 200 ms of delay, or 20% loss |
| `three-way`, `minority-cut` | Separates the sites; cuts off two fifths of the validators |
| `burst` | Adds `--burst-rate` transfers a second |
| `slow-machines` | Slows each machine by a factor of up to 8 |
| `preemptions` | Stops each machine for 30 ms at a time on average, for 5% of the time at the median |
| `sick-proposer`, `sick-nodes` | The proposer omits a tenth of the transfers; so does a tenth of the validators, while a twentieth has 400 ms of extra delay |
| `join` | Starts 20 new nodes |

#### Accuracy

These are runs of an earlier engine on 333 real one-core machines and in the model: p50 / p99 in milliseconds, and the median machine's CPU.

| Validators a machine, and rate | Real | Model |
| --- | --- | --- |
| 2, at 5,000/s | 471 / 671, 53% | 496 / 610, 54% |
| 2, at 15,000/s | 1,369 / 2,355, 79% | 1,059 / 1,382, 75% |
| 4, at 5,000/s | Collapses: 5,014 / 24,216, 97% | Collapses: 73% of the transfers stay pending, 85% |

Expect the CPU within about 10 points, and a p99 that is too low by a tenth on healthy machines and by more near saturation.
[journal/simulator-cost-model.md](simulator-cost-model.md) has the calibration.
