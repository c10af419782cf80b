# A command that a file, a pipe or a lock blocked ignored `--timeout`, SIGINT and SIGTERM

Found by a model that ran every command against silent peers and blocked files.

## How it showed

Each case ran on real processes, three times: with `--timeout 2s`, and with SIGINT or SIGTERM after 2 s. The table gives
the seconds from that moment to the exit. "Never" means that SIGKILL ended it after 25 to 40 s. The three ways agreed, except
where concurrent commands had changed the network.

| Condition | Cases | Before | After |
| --- | --- | --- | --- |
| Agents paused, with or without their nodes | 60 | 0 to 0.4; `transfer` and `account` 1.6; `replay` and `benchmark` 3.1; `audit --follow` 12 and 29 | The same; `audit --follow` 11 and 33 |
| Nodes paused | 56 | Below 1.5; `audit --follow` 8; `restart` 9 | Below 1; `audit --follow` 8 |
| S3 server that never answers | 6 | 0 to 0.5 | Below 1 |
| Every lock of `--dir` held | 58 | 17 take 28; `recover`, `audit --follow` and two `fault --for` over 40 | 10; `churn` 29; `audit --follow` 88; `fault --for` 58 |
| FIFO without a peer as a file | 35 | **20 never**; the others refuse it or fail earlier | 10 |
| Full pipe as standard output | 6 | **All never** | 10 to 11 |
| Hosts paused in mid-run (SIGINT only) | 10 | Not measured | 0 to 7; `audit --follow` 22; `churn` 30 |
| No fault: `demo`, `sim`, `generate`, `run` and others | 12 | Not measured | 0 to 1.6 |

The cases of one condition shared a network, so a command that changes it may have resumed or stopped the paused nodes
for later ones.

## Cause

`main` catches the signals and cancels a context. No context ends `open` on a FIFO, a write to a full pipe or a call on a
hung disk, and the locks of the state and the event log wait 30 s each on purpose. Many commands also read their files
before they apply `--timeout`.

## Fix

`cli.Execute` abandons a command 10 s after a signal or `--timeout`, as `node` already did. That is as safe as a crash.
Work that must finish, such as undoing a fault or starting a stopped node, calls `cleanup.Begin`, which suspends that
timer. A replay is such work, so its writes to `--results` get a deadline once it is interrupted.

Rejected: refusing FIFOs, which breaks `--hosts <(...)` and leaves the pipes and disks. Ending at a second signal, since
`timeout` sends its signal twice. One long limit for all commands, since an audit's last checks may take many minutes.

## Cost

A cleanup is bounded only by the timeouts of its calls. So a hung disk, or a full pipe as standard error, still blocks
one. `audit --follow` runs its last checks after a signal, by design.

While another process holds a lock of the directory, a cleanup waits 30 s for each use of it: `fault --for` ended 30 to 68 s after a signal.
Abandoning it sooner would leave the fault in place, or lose the event by which `audit` explains it, whenever the lock is released a moment later.
`TestTimedFaultEndsSoonAfterASignalAlthoughTheEventLogIsLocked` is an expected failure.

## Tests

`TestCommandEndsAlthoughItsInputIsAFIFOWithoutAWriter`, `TestBlockedCommandIsAbandonedOutsideItsCleanup` and
`TestBlockedWriteOfResultsEndsOnlyAfterAnInterruption`. `TestCommandsEndAlthoughHostsAreSilent` runs 48 commands in
virtual time, where none is abandoned, and `TestEveryCommandIsInTheTableOfTimeouts` fails for a command that it lacks.
