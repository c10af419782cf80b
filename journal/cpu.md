# A validator's CPU time

## Problem

The goal is 0.3 of one `crypto/ed25519` verification for each transfer, at 40 validators and 10,000/s.
The `baseline` tag took 0.46 to 0.71. [one-machine-runs](one-machine-runs.md) has the alternating runs.
There were two machines: a quiet Zen 3 without AVX-512 IFMA, and a busy Zen 5 with it.

With the IFMA verifier and burst polling in place, the Zen 5 machine took 14.9 µs. `perf record -g` over all 40
processes showed 21% in context switches, 18% in signatures, 12% in clearing new pages, and 8% in spin
unlocks, which is where waking another thread is charged. A validator made 2,060 voluntary switches a second for 900 datagrams:

- Each datagram woke it twice, on arrival and after its emulated delay.
- Each wake-up made the scheduler start a second thread, which found no work.
- Each Go timer and each ordinary system call woke the runtime's monitor thread, which then polls every 20 µs.

## What each change gains by itself

`scripts/measure-load.sh BINARY 40 10000 8` on the Zen 3 machine, two runs each, in rotation. All passed
`audit`. By the benchmark, signatures were about 18 µs of each figure, which hides small differences.

| Variant | µs a transfer | Switches a second | p99, ms |
| --- | --- | --- | --- |
| Before the changes | 34.1, 33.2 | 1,643, 1,620 | 303, 327 |
| **Chosen:** the next two changes, with a 5 ms interval and 2 ms of slack | 30.0, 27.8 | 593, 589 | 336, 329 |
| Chosen, but with no receive interval | 34.2, 29.7 | 1,103, 1,191 | 327, 327 |
| Chosen, but with no timer slack | 30.6, 28.3 | 1,102, 1,119 | 338, 306 |
| Chosen, with a 10 ms interval | 28.0, 24.9 | 512, 497 | 334, 338 |
| Chosen, with `GOMAXPROCS=1` instead of 2 | 27.2, 26.3 | 447, 452 | 402, 374 |
| Chosen, dropping synced files from the page cache | 27.9, 27.1 | 595, 602 | 333, 298 |

The first run of each variant was slower, by up to 4.5 µs, so only the first gain is beyond doubt.

**One loop for all deadlines.** The goroutine that reads the socket sleeps on a timerfd, and reads once in
the receive interval. It also releases delayed datagrams and steps the engine (`Network.SetAlarm`), so the
engine has no Go timer. A deadline can be one interval late. The interval itself gains about 3 µs.

**Timer slack.** The launcher starts a node with 2 ms of slack, which lengthens the monitor thread's sleeps. It
has to be inherited: that thread exists before `main`, and `syscall.AllThreadsSyscall` is refused in a
binary linked with cgo, which a default build is. It halves the switches, but gains only about 0.5 µs. I expected
much more, having assumed that all switches cost the same. A node started without the launcher has no slack.

**The parent's ID.** Every append to the history read the whole previous block back, to compare its ID. That was 1.9% of
the profile. The history now remembers the ID. Not timed by itself.

**Equal senders on the portable path.** The quiet machine turned out to lack IFMA, and there the library's batch was most
of the cost. The portable path now builds the batch equation itself from the library's curve operations, with one term for
each sender. Zipf batches of 1,000 went from 18.2 to 13.4 µs a signature (medians of three). The validator went
from 28 to 30 µs to 23, though the later runs were also longer (15 s against 8).

Together, on the Zen 5 machine: 14.9 µs before, 9.1 after (one profile each, under different
background load and with unrelated commits between them).

## Not chosen

| Option | Why not |
| --- | --- |
| `GOMAXPROCS=1` | It saves 7%, and adds 55 ms to the p99 without IFMA, presumably because polls wait behind a block's signatures. With 300 validators at 500/s it took 4.9% of a core against 5.8%, for a p99 of 506 against 483 ms. The launcher passes on a `GOMAXPROCS` from its environment |
| A 10 ms interval | It saves about 2.5 µs here, at little cost in latency, but the runs are too few to be sure, and it delays every deadline twice as much. `up --receive-interval 10ms` selects it |
| `fadvise(DONTNEED)` after each sync | Within the noise. Clearing pages was not among the top entries of later profiles, so I now think that it was the virtual machine touching memory for the first time |
| Tuning the collector | Five collections in a node's first 14 s of load, over heaps with few pointers |
| Calling `captureView` and `advanceConsensus` less often | All of `Engine.Step` was 2.5% of the profile |

## What is left

**Without IFMA the goal was missed:** 23 µs against 18, of which signatures were 13.4. An AVX2 backend then brought it to 12.3 µs
([signature-verification.md](signature-verification.md)).

**The demo** takes 55 s on two Zen 3 cores with an empty build cache (one run), which leaves 5 s. Compiling is 40 to 43 s of that,
for about 340 packages, 220 of them from the standard library. Nothing was removed.

**`audit`** was the slowest command, at 9.5 s for 2,000,000 transfers, and 38% of its CPU decoded blocks on one core. The
client now decodes up to eight blocks concurrently. Alternating on the Zen 5 machine with 6 nodes: 9.5, 9.2 and 8.7 s before,
5.6, 5.4 and 5.5 s after. What remains is the index of decisions and the comparison of balances.
