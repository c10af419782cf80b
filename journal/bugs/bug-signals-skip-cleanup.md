# A closed pipe or terminal killed commands before their clean-up

Found by a model that repeated public bug reports.

## How it showed

After Ctrl-C on `churn 2>&1 | tee`, a crashed node stayed down. `replay` lost rows of its results, SIGHUP left a `fault pause --for` in place, and
`demo | head` left its validators running.

## Cause

Only `run` handled SIGPIPE and SIGHUP.

## Fix

Every command does. SIGHUP interrupts it, except `node`, which reloads its control file. A line of progress that fails with EPIPE interrupts it too,
except `node` and `agent`. The first fix let a command go on without its output. A model that tested it found that `churn 2>&1 | head` then never ended.

## Cost

A command with a closed output ends with an error instead of a signal.

## Test

`TestHangupEndsTimedFault` and `TestClosedOutputInterruptsCommandsWithCleanup`.
