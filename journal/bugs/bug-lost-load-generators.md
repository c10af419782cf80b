# A rehearsal filled the disk after its agents had restarted

Found by a model that tested rehearsals and payments.

## How it showed

With `from_sites`, three agents were restarted in turn. `run` never ended, and its results file grew by over 300 MB in 8 s.

## Cause

A link gave up its generator for good once the agent had forgotten the session. With no link left, the replay wrote out the rest of its schedule as pending rows,
and a scenario's schedule is a year long.

## Fix

A link opens a new session, and its unanswered rows are sent again. No link ends before the run does, so the schedule is only written out after its time has passed.
That loop also stops at a write error.

## Cost

None. The agents' protocol is unchanged. A replay whose only agent restarts during a stall now waits for its drain timeout.

## Test

`TestEndlessLoadContinuesAfterEveryAgentHasRestarted` in `internal/load/replay`.
