# A revocation never reached a spare host that no other had recorded

Found by a model that tested [the signed registry](bug-added-host-not-published.md).

**Symptom.** An operator's `up --hosts` failed, because no host with a node could store the addition. The owner revoked that operator, who still controlled the added host.

**Cause.** Agents fetch a newer policy from the hosts of their registry, but a host that holds no network kept no registry.

**Fix.** Such a host stores the other hosts' addresses in `policy-peers.json`, and fetches from them like any agent.

**Cost.** One small file, which an installation or a deletion removes. The revocation does not wait for that host, which asks one other every 5 s. [Agents of release 4](../fault-model-limits.md) fetch nothing.

**Tests.** `TestRevocationReachesASpareHostThatNoOtherHasRecorded`. `TestSpareHostThatKnowsNoOtherIsOfferedARevocation` now deletes that file, so that it still needs the offer.
