# A drain in a mixed network dropped `pending` transfers

Found by a model that tested mixed releases.

**Symptom.** Half of eight nodes ran release 2. A drained node had 1,616 transfers that waited for earlier nonces. Those arrived 70 s later, and 512 to 1,616 transfers were never decided, although the upgraded peers had room.

**Cause.** Release 2 acknowledges a delegated batch as a first hop, and drops it after about 30 s. The sender took any acknowledgement for a takeover.

**Fix.** A peer that understands delegation answers with a reserved height. After any other answer the sender offers the transfers to other peers, and sends that peer no more.

**Cost.** The packet's layout is unchanged. If no peer is upgraded, a node with waiting transfers uses its whole timeout: 10 s in a drain, 1 s in a stop.

**Test.** `TestPeerWithoutDelegationTakesNoTransfersOver`.
