# A closed pipe or terminal killed commands before their clean-up

Found by a model that repeated public bug reports.

## How it showed

After Ctrl-C on `churn 2>&1 | tee`, a crashed node stayed down. `replay` lost rows of its results, SIGHUP left a `fault pause --for` in place, and
`demo | head` left its validators running.

## Cause

Only `run` handled SIGPIPE and SIGHUP.

## Fix

Every command does. SIGHUP interrupts it, except `node`, which reloads its control file. After SIGPIPE the command goes on without its output.

## Cost

`replay | head` runs to its end. `status --watch` and `logs --follow` end with an error instead of a signal.

## Test

`TestHangupEndsTimedFault` and `TestClosedOutputEndsWatchButNotTimedFault`.
