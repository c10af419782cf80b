# One datagram made status advise stopping the network

Found by a model that tested the documented guards.

## How it showed

After 18 unauthenticated bytes with another version and the node's public ID, `status` told the operator to run `down`.

## Cause

A datagram of another version cannot be authenticated, and its word was enough.

## Fix

Such a datagram only prompts a TLS probe, at most every 2 s, and only if its source is a known peer's address. Probing any source was rejected,
because a forged one would make the node connect to a stranger.

## Cost

A peer of another version that the node has never known is no longer named by this node. That peer names the conflict itself.

## Test

`TestUnauthenticatedDatagramCausesNoVersionWarning`. `TestPeerWithAnotherProtocolVersionIsNamed` asserted the old behavior with a forged datagram, and
now uses a peer that also answers the probe.
