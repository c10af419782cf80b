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
