# One stopped node excused all others in `run`

Found by a model that tested rehearsals and payments.

## How it showed

A release whose restarted node stayed `catching_up` passed, because the scenario had left another of its ten nodes dead.

## Cause

Any remaining fault excused every node that did not serve, and the skipped check did not count as missing evidence.

## Fix

Faults excuse the others only if no fault-free node serves and the fault-free members are no quorum. `stalled` is then the correct state, and any other is missing evidence.
So is a node that is itself on a slow link, and has not served since its start.

## Cost

Such a run may wait up to a minute longer.

## Test

`TestOnlyALostQuorumExcusesANodeThatDoesNotServe` in `internal/verify/scenario`.
