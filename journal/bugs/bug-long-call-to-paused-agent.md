# A long call to an agent that was paused meanwhile never ended

Found by a model that read the calls to agents for missing timeouts.

## How it showed

The agents got SIGSTOP 4 s into `generate --hosts`, without `--timeout`. The command still waited after 150 s. By
reading, `restore`, `backup`, `adopt-history` and the copy of history in `up` had such calls too.

## Cause

These calls take as long as the chain is large, so they have no deadline. A paused agent keeps its connections open.
Only the callers of `CallLongTask` checked that it still answers.

## Fix

`agent.Client` probes the agent every 10 s during any call without a deadline, downloads included, and ends the call
after four failed probes in a row. Any response counts, so it works with the agents of earlier releases.

## Cost

One small request in 10 s for each long call. An agent that is paused for over a minute fails the command, which must be repeated.

## Test

`TestCallWithoutADeadlineEndsOnlyOnceTheAgentIsSilent`.
