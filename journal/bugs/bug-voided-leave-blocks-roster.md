# After a recovery during a drain, no node could join or leave

Found by a model that tested the fix for [drained names](bug-drained-names-skip-limit.md), which caused it.

## How it showed

In a roster under eight, `add` timed out and the drain never ended.

## Cause

The replay of the log marked the survivor's name as drained. A member with a drained name was taken for an undecided join, and used up the limit of
one change for good.

## Fix

A recovery clears the mark of each survivor. Only a member whose first height shows that its join is undecided counts against the limit.

## Cost

None.

## Test

None. The proposer's count of drained names has since been replaced by one that reads the chain's state.
