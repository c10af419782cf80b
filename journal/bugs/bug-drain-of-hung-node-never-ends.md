# The drain of a node whose process hangs never ended

Found by a model that tested the operator's tools.

## How it showed

A release hung at its start, so its process lived and its API was silent. The chain evicted the node after 8 s, but
`drain` and `host remove` waited "for 1 node to leave the roster" until their timeout, in 3 of 3 runs.

## Cause

`LeaverTracker.ShouldRetire` began again at every poll without the node's own report. Such a node has not exited and
its host answers, so no other path looked at the roster.

## Fix

A silent node is retired like one that is cut off, with the worst assumed of what it cannot report. It may be at the
head, so the chain must advance without it. It may have pending transfers, so it gets their 20 s. The checks on copies
of history come before this wait, and retiring deletes nothing.

The first version asked for one block without the node, at any time. A second tester paused a leaver and then stalled
the chain, and the drain retired the spare that the chain needed. The head must now have advanced since the previous check.

## Cost

None. The tester's case now ends with status 0.

## Test

`TestSilentLeaverIsRetiredOnlyAfterItsEvictionFromAnAdvancingChain`.
