# What the driver costs on a shared core

## Problem

Four to six validators share one core, at 5,000 transfers/s and ten blocks a second. Most of their cost is for each block, not for each transfer: syncs, wake-ups and system calls.

`scripts/measure-shared-core.sh BINARY 11 12,13 4 8` runs four validators without clients on one core, and four more and the load elsewhere. The machine was a 32-core AMD EPYC virtual machine (ext4 without a journal, no hardware counters) at a load average of 25 to 45. The CPU time of one build varied by 15% between runs, and by 50% between validators, since proposers and backups also verify forwarded transfers. So totals show no change under a tenth, and the figures below are counts and shares of a profile. Unless stated, the engine still issued three log batches for each block.

## The first profile

One validator, for one block of 500 transfers:

| What | Count | CPU, µs | Floor |
| --- | --- | --- | --- |
| The block's signatures | | 880 to 1,060 | The same |
| Log commits | 3, each with 3 or 4 writes, a sync and 3 disk requests | 810 to 900 | 140: one synchronous write |
| The receive loop, with the engine's steps and the datagrams that they send | 19 reads, 35 datagrams sent | 1,180 to 1,540 | Set by the query rate |
| The Go scheduler's search for work | 43 `epoll_pwait` | 610 to 760 | One for each read |
| The runtime's monitor thread | 7 sleeps, 10 futex calls | 250 to 290 | 0 |
| The history and its index | 1 write | 140 to 210 | About 60: the index's cache misses |
| The collector | 0.02 cycles | Under 1% | |
| All | 145 system calls, 48 context switches | 6,400 to 7,000 for the cheapest validator, under the profiler | |

The hand-offs between the verifier, the log writer and the publisher, my first suspect, do not appear: with one thread they are goroutine switches.

## The log

150 commits of 44 KiB, 5 ms apart, three runs:

| Way to commit | CPU, µs | Median latency, µs |
| --- | --- | --- |
| Append, `fdatasync` | 244, 226, 280 | 613, 620, 708 |
| The same with 256 KiB of zeros ahead (release 1) | 232, 208, 264 | 546, 470, 568 |
| Overwrite an old file, `fdatasync` | 177, 195, 231 | 493, 485, 528 |
| Append with `O_DIRECT`, `fdatasync` | 175, 181, 210 | 504, 503, 523 |
| The same with 1 MiB of zeros ahead | 176, 157, 155 | 496, 469, 455 |
| Overwrite with `O_DIRECT`, `fdatasync` | 181, 156, 139 | 515, 480, 431 |
| **Overwrite with `O_DIRECT` and `O_DSYNC`** | 160, 128, 140 | 463, 411, 432 |

So a commit is now one direct synchronous write. Pruned segments are reused, which ends the zeros after the first snapshot; a frame's checksum covers its segment's number, so old frames are invalid. The marker after each sync is gone, since the high-water mark says the same. In a validator, alternately, `Log.Commit` went from 808, 895 and 896 µs a block to 650, 602 and 751. Those runs were too short to reuse a segment, so that part rests on the table.

A commit still makes three disk requests here: the data, the inode (for its modification time) and a flush. Syncing another, unmodified file would flush the device without the inode. That works only on some file systems and mount options, so it was not built.

Writing each block once, with the history pointing into the log, was not built either. The history's write is about 100 µs a block, and it is synced once in 45 blocks.

## Wake-ups

| Change, by itself | Context switches a block | Verdict |
| --- | --- | --- |
| None | 50.1, 51.1, 50.0 | |
| **Periodic work is timed by the receive loop** (17 Go timers a second) | 49.6, 48.0, 48.7 | Kept. I expected three times the gain |
| Then a timer slack of 10 ms instead of 2 | 44.6, 44.8, 45.0 | Not kept |
| A slack of 100 ms, which all but stops the monitor thread (one run, from 49) | 35 | Not kept |

The last run also showed a fifth less CPU, and I planned asynchronous I/O to keep the monitor thread asleep. That was noise. With both settings running side by side on the core, and swapped between three runs, the kernel's time for a block was 1,522, 1,564 and 1,794 µs at 50 ms of slack, against 1,579, 1,581 and 1,685 at 2 ms. The monitor thread is also what frees the process from a slow sync, so the slack stays, and neither `io_uring` nor AIO was built.

In the same runs a receive interval of 10 ms gave 1,416, 1,461 and 1,705 µs.

## Memory

Huge pages for the heap, side by side in three runs, cut the ledger's and the index's cache-missing functions from 194, 158 and 153 µs a block to 89, 114 and 116. That is 1% of a validator, and needs the heap's address from outside the runtime. Not kept.

Page faults are 20 to 30 a block while the heap first grows, and under 2 after 35 s.

The soft limit was 396 MiB for 1,000,000 accounts. It is now 125 MiB, or 1.5 times the live heap if that is more: a fixed low limit would add a collector that never pauses to an overload. Peak resident MiB of four validators on one core, with a snapshot every 128 blocks, one run each:

| Load | Before | After |
| --- | --- | --- |
| 5,000/s | 126 to 131 | 130 to 136 |
| 40,000/s, three times the capacity | 190 to 216, at 13,400 accepted a second | 182, at 11,600 |

A snapshot took 50 to 210 ms of wall time, and raised the p99 of its second from about 250 ms to at most 310. At the default interval that is two seconds in a hundred, so it was left alone.

## Reads

`/v1/supply` added up every balance under the engine's lock. The ledger now keeps a 128-bit sum as it writes balances, which still exposes a rule that mints money. With 10,000,000 accounts and four readers a node, the slowest transfer went from 5 s to 272 ms.

Twenty nodes caught up on 270 blocks at once, from six validators that shared one core with their clients' traffic. That is a hundred times as many joiners for each validator as in a full-size network. The p99 of a second was about 250 ms before they started:

| Changes, cumulative | The worst second's p99, ms |
| --- | --- |
| None | 1,224, 1,671, 723 |
| Headers are read without their bodies; one bulk reply at a time, at 64 MiB/s | 1,447, 1,145, 636 |
| 16 MiB/s, and the joiners' files moved off the validators' disk | 523 |
| A reply is read into one buffer | 328, 383, 1,425 |
| At most 12 bulk requests wait, so that look-ups get through | 414, 1,278 |
| **Reply buffers are reused** | 529, 320, 276 |

I put the bad runs down to the machine until I profiled one. A tenth of the core was in the kernel's clearing of new pages: the virtual machine had given free memory back to its host, and each first touch faulted there. What remains is in the first two seconds, when the joiners also open some hundreds of TLS connections. With three joiners, no second rose (one run, before the last two changes).

## With one step of evidence

On the engine that needs one or two log batches a block, the same test gave 275, 372 and 833 ms. Only the first is within a fifth of the steady 230 ms.

Six validators on one core, alternately against release 1, with every change of the engine and the driver together:

| For one block | Release 1 | Now |
| --- | --- | --- |
| CPU of the median validator, µs | 5,150, 7,180, 6,400 | 5,720, 5,310, 4,650 |
| Context switches | 48, 50, 49 | 34, 31, 35 |
| Syncs | 3 | 1 without clients; 2 on standby as a backup |
| Transfer p50 / p99, ms | 166 / 239, 190 / 269, 172 / 246 | 145 / 234, 140 / 231, 126 / 227 |

The first pair has release 1 ahead, which shows the machine's noise. In a profile of the new build, the blocks' signatures are 21%, the log 8%, the history 3%, and going to sleep and waking up 19%, nearly all of it for the receive loop.

That loop pauses after every datagram, which wastes a wake-up after a lone one. Pausing only within a burst gave 27.6, 31.2 and 28.2 context switches a block against 29.2, 28.6 and 30.4, and a p50 of 134 ms against 123. Not kept.
