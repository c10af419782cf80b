# One silent peer made a restart drop its waiting transfers

Found by a model that recorded what clients send and get back.

## How it showed

A graceful `restart` dropped up to all 4,900 `pending` transfers that awaited earlier nonces, in 8 of 12 rounds, if one of five peers was paused or
cut off.

## Cause

The node passed one batch at a time to a random peer, and waited six answer timeouts for it. That used up the second that a shutdown allows without
progress.

## Fix

Batches go to different peers side by side, every 25 ms. One that is unacknowledged for 300 ms also goes to another peer, and a late acknowledgement
still counts.

## Cost

A slow peer and its replacement may both hold a transfer.

## Test

`TestSilentPeerDoesNotUseUpTheDelegationTimeout`.
