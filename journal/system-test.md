# The whole system in one process

## Problem

Most of the journal's bugs of storage, recovery and commands need two or three coincidences, such as an interrupted command, a
second operator and an unmounted disk. The simulator has no disks and no commands. An end-to-end test has both, but tries one
hand-written sequence in 5 to 60 s. The [random test of data loss](random-data-loss.md) draws sequences, but runs no nodes.

## Options for the disks

Nodes [already ran in virtual time](injected-environment.md). Agents and commands also start processes, hold file locks, and
read files in hundreds of places.

| Option | Result |
| --- | --- |
| An in-memory file system for every call | It must model links, locks, inode numbers and renames of directories, which are what those bugs were about. Not built |
| Find the calling process from a goroutine's profiler labels | No signature changes, but it is hidden global state in production code. Not built |
| Give each process its own alias of each path | Paths are stored in records and compared, so the aliases leak. Not built |
| **Real files on `tmpfs`; only writes and locks pass through the process's `vfs.FileSystem`** | Chosen. A machine can fail, delay or undo any write, and the kernel supplies the semantics |

The price is that a direct read never fails with an I/O error, and that a killed process can still read.

A process is a set of goroutines with a `process.Environment`. Goroutines cannot be killed, so a kill closes the process's sockets,
releases its locks and fails all its later effects. A pause blocks its effects, and its timers go on running.

## Checks

The test executes the chain with a ledger of its own, and compares every answer, read and statement with it. It reads from the
disks which heights have a copy, and permits a loss only of those that a fault or a forced command has endangered. After each episode
it applies only the remedies that the episode's faults justify, so a `recover` cannot hide a stall that nothing explains.
`TestEachCheckCanFail` feeds each check a wrong record.

## Result

A seed takes about 5 s of one core. The first 1,700 runs found eleven bugs:

| Bug | Fix |
| --- | --- |
| A history survey held a mutex while it waited for peers, so other callers could not time out | A semaphore |
| An interrupted `restore` refused its own `--nodes` when repeated | It counts the genesis nodes that it has yet to create |
| `attach` erased the site of a node whose record was unavailable | It keeps what it cannot read |
| `attach` lost the nodes of a concurrent `add` | It merges under the lock |
| One flipped bit made a label name another network, which no command adopts | Labels have a checksum |
| A host wrote a record into a node directory that had been deleted, and the node never started again | It writes no record without the directory |
| An agent on a reinstalled host with restored data added no `default` release if it had another one | It looks for that name |
| A removed stop marker returned after a power loss, so a node stayed stopped | The removal is synced |
| On a full disk, Pebble retried its first flush forever, and the node could not stop | Opening the index flushes nothing |
| An agent that crashed within a heal left a link fault that the status did not show | The record changes last |
| A Pool that knew one node looked for others only every 10 s, and was late when that node moved | It looks every second |

More failures were the test's own. Its checks were wrong to assume that a read's position never exceeds its height, that a log below
the history counts as a copy, that a roster of three evicts a dead member, that neither a hand-started node nor a history store holds a copy, and that `down --delete` fails if a host of drained nodes is unreachable.

`attach` in a new directory cannot list the nodes of an emptied host, since nothing records them. The chain evicts them, unless its roster has only three members.

## Two failures in CI

Seed 413 ended with an archive node that lacked one block, which looked like a loss. The block was on two disks. The seed had destroyed every copy of the following 191 blocks and of their ID lists, so nothing
could prove it, and both nodes withheld it. `adopt-history` refuses a span that has a hash, and its message named no other remedy. It now names `discard --force`, and the test applies that if the span's last block is lost.

In seed 597 the test expected the superseded copy of a node to run after the current copy had drained.
Repeating both seeds showed two more gaps of the test: it could not follow an epoch that begins right above a lost block, and it lacked the remedy that `recover` names for a superseded copy without a record.
