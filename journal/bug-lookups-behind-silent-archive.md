# A silent archive node blocked look-ups of recent outcomes

Found by reading, by a model that tested the clients.

**Symptom.** With the archive node paused and 200 clients asking for old transfers, seven of eight look-ups of a recent transfer got 429 after 2 s.

**Cause.** A look-up kept one of the node's 64 slots while it waited 3 s for peers.

**Fix.** A look-up that turns to peers exchanges its slot for one of a second limit of 64. In the same run, every recent look-up then took under 10 ms.

**Cost.** Up to 128 look-ups run at a time instead of 64.

**Test.** `TestLookupsAtASilentPeerDoNotDelayALocalOne`.
