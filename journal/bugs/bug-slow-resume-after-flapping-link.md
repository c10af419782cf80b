# A node needed 10 s to resume after a flapping link

Found by a model that tested the consensus core.

## How it showed

After a cut of 6 s, a short heal and a cut of 1 s, a node accepted its next block 9 to 10 s after the last heal.

## Cause

The second cut dropped a request for headers or blocks, and the node waited out that call's 10 s before it asked another holder.

## Fix

A download that receives nothing for 2 s moves to the next holder. A longer timeout for each peer that had timed out was rejected: eight parallel
requests mark all peers at once, and a cut of 3 s would again have cost 9 s. The timeout rises to 10 s only once one request has failed at every
holder.

## Cost

A holder that needs over 2 s to begin a reply is skipped while others work. Six heals resumed after 0.1 to 1.1 s.

## Test

`TestIdleTimeoutEndsCallWithoutResponse` and `TestSlowModeStartsOnlyOnceEveryHolderTimesOut`.
`TestDownloadFromSilentHolderFailsBeforeTheSlowTimeout` was [added later](../regression-tests.md).
