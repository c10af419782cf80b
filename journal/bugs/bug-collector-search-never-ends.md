# An entry validator kept trying failed collectors

Found by a run of 540 validators on real disks, in which a fifth that included the proposer received nothing.

**Symptom.** 8 of 450 transfers took over 2 s, up to 3,304 ms, with a third of the CPU idle. Many nodes logged that no peer had acknowledged their transfers. In the simulator, with every collector in that fifth, one transfer took 2,599 ms.

**Cause.** A node tries one collector at a time, and collects its own transfers only while all have a penalty. The first penalty lasts 100 ms, about one remote timeout, so the node came back to the same failed collectors until their penalties had doubled several times.

**Fix.** After three remote timeouts without an acknowledgement, and at least 300 ms, the node collects its own transfers. It sends a collector another packet once in each such period.

Preferring collectors that have missed no acknowledgement was considered and dropped: in a partition it would try every remote collector before a local one that was late once. A limit on time alone would have kept a node with a backlog from ever returning to its collectors.

**Cost.** While collectors are silent, more validators send to the proposer directly.

**Test.** `TestFailureOfAllCollectorsKeepsP3`. Over 16 seeds its slowest transfer took 1,928 ms.
