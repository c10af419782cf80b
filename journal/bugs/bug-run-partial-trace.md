# `run` sent part of a trace, and passed

Found by a model that tested rehearsals and payments.

## How it showed

With `load: {trace, duration: 5s}`, 500 of 2,000 rows were sent.

## Cause

A scenario's `duration` is a minimum, but it reached the replay, where it is a maximum.

## Fix

A trace is sent whole, as the docs say.

## Cost

A scenario that relied on the cut needs a shorter trace.

## Test

`TestDurationDoesNotShortenATrace` in `internal/verify/scenario`.
