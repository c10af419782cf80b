# The operator's structure

## Problem

One type, `cluster.Network`, had the directory, the hosts' clients and every operation as its methods. Any method could observe, decide
and delete in one loop, so a decision could be tested only with processes. Some decisions searched an error's text, and each task
opened a node's files by a path of its own.

## Decisions

| Choice | Alternative | Reason |
| --- | --- | --- |
| Packages `spec`, `observe`, `plan` and `apply`, with operations as functions in `cluster` | Files in one package | The imports show which code can reach a host, and `plan` is tested without one |
| One `Decide` function for each kind of step | One `Plan` for the whole network | A drain or a rollout waits between its steps, and observes again. A single function would need the operation's progress as an argument. Not built |
| A host checks the conditions of a deletion again, under its lock | Trust the plan | The observation is old by then |
| An agent sends an error's cause in a header | Structured error bodies | Earlier releases show the body to the user |
| `host.Disk` and `host.StoppedDisk` | Return the checked path | A path outlives its check, and permits a write beside a running node |

Recovery keeps its own pure planner. The loops that wait for a drain or a rollout are still in `cluster`.

## System calls and duplicates

`recvmmsg` errors counted as an empty socket, and `statx` had no fallback under a seccomp filter. Three sets of intervals, two atomic
writes and two file locks are now one each.

Three things stay. The log rewrites its last page, which a torn write could damage; `log/end` holds a synced copy, and aligning
records to pages would change the format. The engine's rate limits do not use `x/time/rate`, since the engine counts integer virtual time.
All machines share one TLS key, which is a documented limit.
