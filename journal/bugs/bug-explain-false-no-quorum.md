# `explain` blamed a missing quorum for a prompt answer

Found by a model that tested rehearsals and payments.

## How it showed

One of five validators had been evicted, and another was paused. A transfer that took 126 ms got the cause `no_quorum`.

## Cause

Evictions are not events, so evicted nodes stayed members. Nodes that were started by hand or before an `attach` were never members.

## Fix

A node counts as evicted after the eviction timeout, and the nodes that the log lacks count as members. A supposed loss of the quorum is discarded if the transfer's
block was both proposed and accepted within it, which covers the eviction after 3 s. For a pending transfer such an eviction is seen only from the full timeout on.

## Cost

None.

## Test

`TestQuorumCountsTheRealRoster` in `internal/load/explain`.
