# A distant site never caught up or backfilled

Found by models that tested storage and recorded clients' histories.

## How it showed

With a real round trip of 90 ms, a site of two nodes stayed `catching_up` after a partition of 5 s. Its archive never backfilled, and its reads of old
blocks got 503.

## Cause

A survey ended 250 ms after its first reply, which came from the equally stale neighbor. A call on a new stream takes three round trips, and the
cancellation closed the stream, so every attempt started cold.

## Fix

The 250 ms start only once the replies suffice for the caller: a peer is ahead, or holds the height. Otherwise, and after a failed sync step, the
survey waits for every peer. Headers and manifests are requested only from peers that have just replied, so those calls wait for all. Reads of old
blocks share a survey only if it has a holder of their height or waited for everybody, and a read whose holder is known does not queue behind
another's survey.

A longer fixed wait was rejected, since it only moves the threshold.

## Cost

If no peer can help and one is silent, a survey takes 2 s instead of 250 ms. So the 503 for a block that only a paused archive holds comes later.

## Test

`TestNodeCatchesUpFromDistantPeerBesideStaleNeighbor` and `TestNodeReadsAndBackfillsFromDistantArchive`, on a fake clock.
