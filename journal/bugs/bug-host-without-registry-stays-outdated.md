# A host without the registry never fetched a missed change

A model that tested the fixes of access control found it.

**Symptom.** An added, a spare or an upgraded host missed a revocation, and served the revoked holder after its return.

**Cause.** An agent asked only the hosts in its registry, and only `up` sent that, to hosts with a network.

**Fix.** The owner's update names the hosts that it has not reached, and up to eight agents offer them the signed policy every 5 s. A new host gets the registry with the network. For an agent of release 4, the owner's `add` sends the policy, and no `add` starts a node without the network's TLS.

**Cost.** A host without the registry is outdated for up to about 8 s after its return. One with an agent of release 4 that misses the update still needs `credential sync`.

**Tests.** `TestSpareHostThatKnowsNoOtherIsOfferedARevocation`. The agent of release 4 was checked only on real processes.
