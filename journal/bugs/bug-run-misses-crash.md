# `run` passed a node that crashed just after its restart

Found by a model that tested rehearsals and payments.

## How it showed

A validator got SIGSEGV 200 ms after a restart, and stayed dead. Every check passed. So did a run with a node that an outside SIGSTOP had frozen.

## Cause

A stop or kill excused every exit in the next 2 s, although it had ended the previous process. A process that lived between two samples was never seen.
At the end, every stopped or paused node counted as a fault of the scenario.

## Fix

An event explains one exit, and none after the next start. A node that is stopped while the events say that it runs has crashed. So has one that logs more starts
than commands made, which shows a restart by its agent. A node that is paused at the end without an event fails the run.

## Cost

A `command` step that signals a node must use `snownet fault`, or the run fails.

## Test

`TestCrashAfterARestart` and `TestOnlyACommandExcusesAPause` in `internal/verify/scenario`.
