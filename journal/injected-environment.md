# Running real nodes in virtual time

## Problem

The simulator drives the engine, but not the node's driver, its storage, state sync or the API, where most bugs were.
Those ran only on real sockets, where one multi-node test takes 5 to 30 s. `testing/synctest` advances a fake clock when every
goroutine waits, but a goroutine in `epoll` never counts as waiting, and `CLOCK_BOOTTIME` is not faked.

## Options

| Option | Result |
| --- | --- |
| Replace `net` by a package with the same names, at build time | Smallest change, but it is process-global, so nodes have no addresses of their own, and it loses the batched socket |
| Inject `net.PacketConn` and `net.Listener` | One system call for each datagram, and no `timerfd`: it would undo [the CPU work](cpu.md). Not built |
| Inject a clock interface everywhere | Hundreds of call sites, for what `synctest` already does. Not built |
| **Inject `transport.Host`, at the level of batches, and only the boot clock** | Chosen. One interface call for each batch of up to 32 datagrams |

`transport/virtual` has one mutex, and waits only on `sync.Cond` and timers, which `synctest` counts as durably blocked.
`net.Pipe` was not enough for streams: it has no buffer, so two peers that write at once deadlock, and no delay or cut.

## Result

Six real nodes with TLS, HTTP and files go through a partition, a restart and a join in 0.66 to 0.87 s (five runs, four cores).
Runs are not deterministic, since the scheduler and the random sources are not seeded.

The profiling port and the memory limit stay on the operating system. For agents and commands, see [the system test](system-test.md).

## The storage packages

One package held the log, the snapshots and the history, and `Store` reached into the fields of all three. They are now
`wal`, `snapshot` and `history`. The key, its mark and the receipts moved to `wal`, since a key is valid only with its votes.
The log asks for the other two parts' heights through two functions, and imports neither.
The tests open all parts through `store`, so they are external test packages; moving them inside would have needed three
copies of the fixtures.
