# A saved network's logs satisfied `require`

Found by a model that tested rehearsals and payments.

## How it showed

A scenario with `network.from` that only waited was credited with a state sync and a drain.

## Cause

The copy includes the old logs, and the search for exercises ignored the time of a line.

## Fix

Lines from before the run record no exercise. A saved snapshot does not count as this release's own merely because the names are equal.

## Cost

None.

## Test

`TestOldLogLinesAreNoExercises` in `internal/verify/scenario`.
