# The canary did not fail a release that leaks goroutines

Found by a model that tested rehearsals. Its two runs exited 3.

## How it showed

A candidate that leaks one goroutine for every 32 transfers passed with a growth of +9.7 B a transfer, against a limit of 24 B.

## Cause

The canary measured only Go's live heap. Most of a blocked goroutine's memory is its stack, which that leaves out.

## Fix

The measurement adds the bytes of all stacks. The same candidate now fails with +87.9 B (75.4 to 100.3). Two rebuilds
measured +3.3 B and +1.2 B, with intervals of ±15 and ±11 B; one run before the change had ±15 B.

## Cost

A release before this change reports no stacks, so the canary cannot see such a leak in it.

## Test

`TestLiveMemoryCountsTheStacksOfLeakedGoroutines`.
