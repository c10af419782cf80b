# The name claim replaced the stream of two transport tests

Found by `go test -race` on busy cores.

**Symptom.** `TestMessagesThatOverflowTheSocketArriveWholeAndInOrder` received another message than the next one, and `TestOneRelayStreamServesBothDirectionsUntilIdle`
counted two streams. With four test processes on two cores, they failed in 47 and 46 of 60 runs.

**Cause.** A process starts with a provisional record version, and raises it when it claims its name. A sender skips streams older than the peer's record version, so it
dials again. Both tests opened their stream before the claim. In 60 runs of the first test's old set-up, 38 reordered messages, all over two streams, and none lost or
corrupted one. The first guess, a second dial during a slow handshake, was wrong.

**Fix.** The package promises no order when a stream is replaced, so the tests' set-up was wrong. `startPair` waits for both claims, and `introducePeer` claims the
peer's name. The assertions are unchanged, and passed in 60 of 60 runs under the same load.

**Not chosen.** Keeping a provisional stream across the claim would save one dial to a starting peer. But the sender cannot tell that claim from a later process's, so it
could write to a dead process.
