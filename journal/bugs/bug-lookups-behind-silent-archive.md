# A silent archive node blocked look-ups of recent outcomes

Found by reading, by a model that tested the clients.

**Symptom.** With the archive node paused and 200 clients asking for old transfers, seven of eight look-ups of a recent transfer got 429 after 2 s.

**Cause.** A look-up kept one of the node's 64 slots while it waited 3 s for peers.

**Fix.** A look-up that turns to peers exchanges its slot for one of a second limit of 64. In the same run, every recent look-up then took under 10 ms.

**Twin.** The 32 slots of block reads had the same fault: beside 200 readers of old blocks, a read of a recent one took up to 1.9 s. A read of a block that the node lacks now has
a second limit, and the recent ones took at most 0.3 s.

**Second twin.** A model that tested the node showed it for the 64 slots of block streams: beside 100 streams of old blocks, a stream of a stored one took 1.6 to 2 s. At its first block
that the node lacks, a stream now exchanges its slot for one of a second limit. It keeps that slot, so a stream that has caught up is never refused for a second exchange. The streams of
stored blocks then took under 0.1 s.

**Cost.** Up to 128 look-ups and 128 block streams run at a time instead of 64 each, and 64 block reads instead of 32. A stream that has begun can end with `overloaded` at its exchange.

**Tests.** `TestLookupsAtASilentPeerDoNotDelayALocalOne`, `TestBlockReadsAtASilentPeerDoNotDelayALocalOne`, `TestBlockStreamsAtASilentPeerDoNotDelayALocalOne`.
