# The audit knew only the nodes in its event log

Found by a model that tested rehearsals and payments.

## How it showed

After `attach`, P3 passed with over 250,000 late transfers and no fault. There, and with validators that were started by hand, a pause of a minority became a violation of P4.

## Cause

The roster was derived from `events.jsonl` alone. An empty roster counted as under 80% up, and a partial one as having no quorum.

## Fix

The audit adds events for each node whose creation the log lacks. Its membership follows from the genesis, the roster changes in the replayed blocks and the present roster.
Where those leave doubt, a late transfer or a partition is missing evidence. A checkpoint written by `attach` was considered: it would have missed nodes started by hand,
a deleted log, and directories that are already attached.

## Cost

One more request for each audit, and memory for the roster changes. Faults that another directory causes and undoes are still unknown to the audit.

## Test

`TestLatencyWithUnloggedNodes` and `TestQuorumFollowsTheChainsRoster` in `internal/verify/audit`.
