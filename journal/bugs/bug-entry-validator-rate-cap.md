# One entry validator forwarded only 56 transfers in a round trip

Found by a model that tested the core, on real processes.

**Symptom.** Of 144,000 transfers at 12,000/s through one node of a site of 18, 85,752 took over 2 s and the slowest 19 s, with idle cores. At 5,000/s, 20 ms of delay on the collectors had the same effect.

**Cause.** An entry validator sent to its collector only in datagrams of 14 transfers, with four unacknowledged at most.

**Fix.** A node that has about 100 transfers waiting or in flight opens a stream to its collector, and to that of the next term. On it, up to eight messages of 512 transfers are unacknowledged. A collector takes such messages only while it has under 4,096 unverified transfers, and keeps the rest of its inbox for datagrams. Four such runs now have no late transfer, and the slowest took 140 to 250 ms. A node that shares a core with three others carries 15,000/s with a third of that core.

Two designs were rejected without a run. A larger window of datagrams lets one sender overflow the socket buffer that the collector's queries share. An entry validator that collects its own backlog saves a hop, but after a stall all 2,000 would open streams to the proposer.

**Cost.** Up to two TLS handshakes in each term for a node with such a load. The messages are unchanged, so a collector of release 4 takes them, without the limit of 4,096.

**Test.** `TestP3ThroughOneEntryValidatorWithDelayedCollectors` has 15,000/s, and 5,000/s with 20, 50 and 100 ms of delay. On six seeds its slowest transfers took 0.26, 0.42, 0.87 and 1.2 s. The last two are the first second, in which the node times out on each collector and then opens a stream. `TestStreamedTransfersLeaveRoomInTheInboxForDatagrams` has the inbox.
