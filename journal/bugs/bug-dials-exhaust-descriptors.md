# Dials to silent peers took a node's descriptors

Found by a model that tested storage.

## How it showed

With a limit of 1,024 open files and three silent peers, look-ups of old transfers made a healthy node exit with `too many open files`.

## Cause

Each of 64 look-ups dialed each silent peer, and each dial opened a socket every 200 ms for 2 s. No budget counted those sockets.

## Fix

Connection attempts have a cap of a sixteenth of the limit. A plain semaphore was the first idea, but silent peers would have held every slot and
delayed the dials to healthy ones. So a new attempt replaces the oldest one to the address that has the most, and the dial that lost it goes on with
its next attempt.

## Cost

When the cap is reached, a peer that many calls dial at once may need a further attempt, 200 ms later.

## Test

`TestAttemptsToSilentPeerAreBoundedAndSpareOtherPeers`.
`TestDialEvictsAnAttemptAtTheDescriptorBudget` was [added later](../regression-tests.md).
