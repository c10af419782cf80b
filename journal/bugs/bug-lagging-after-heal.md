# A healthy node stayed `lagging` after a heal

Found by a model that followed other testers' leads. The node had been cut off from its collectors, and held one transfer that waited for earlier nonces.

**Cause.** The time without an acknowledgement was reset only by an acknowledgement or an empty queue. A waiting transfer keeps the queue non-empty, and is not sent.

**Fix.** Both of the forwarder's links reset it when nothing is in flight and nothing waits to be sent. No cost.

**Test.** `TestUnackedTimeEndsWhenNothingIsLeftToSend`.
