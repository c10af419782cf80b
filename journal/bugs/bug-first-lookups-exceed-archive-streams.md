# The first look-ups of hundreds of nodes exceeded an archive's streams

Found by a model, by reading. It was reproduced with real clients and a model of the table of streams, in virtual time, and not on real processes.

**Symptom.** 400 nodes that looked up pruned transfers at one archive caused 3,270 handshakes, and 2,246 evictions from its table of 1,024 streams.

**Cause.** Each node began with eight calls. Refusals then shrank the windows, so nearly all handshakes came in the first burst.

**Fix.** A window begins at two calls, and also grows while look-ups wait for it. The same load causes 880 handshakes and no eviction. A window of four still caused 640 evictions.

**Cost.** A node needs two more round trips to reach 32 calls. In virtual time, 1,024 look-ups at an archive that takes 1.2 s for each need 64 s instead of 42 s.

**Limit.** A simultaneous burst of more than 500 nodes still evicts streams.

**Test.** `TestLookupsOfHundredsOfNodesFitAnArchivesStreams`.
