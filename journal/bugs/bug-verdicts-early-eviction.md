# The eviction after 3 s failed correct networks

Found by a model that tested rehearsals and payments, and for `run` by one that compared the docs with each other.

## How it showed

Four of ten validators were killed, one was added and one cut off. Six of ten went on, and the audit reported a violation of P4. `run` also called such an eviction a fault of the release.

## Cause

Both assumed the full eviction timeout, although a waiting join shortens it to 3 s.

## Fix

The audit takes earlier evictions from the blocks, and assumes 3 s where it has replayed none. `run` accepts a smaller roster after 3 s of absence if a node was waiting to join in
that sample or the one before. A wider excuse, such as any recent `add`, would hide a release that evicts too early in the rolling upgrade.

## Cost

None.

## Test

`TestQuorumFollowsTheChainsRoster` in `internal/verify/audit`, and `TestOnlyAWaitingJoinExcusesAnEvictionAfter3Seconds` in `internal/verify/scenario`.
