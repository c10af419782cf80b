# Stolen hosts could change the list of hosts

Models that tested the fixes of access control found it, by reading.

**Symptom.** Two stolen hosts, or one beside silent ones, could add or remove a host in every directory. One forged entry made `down` and the credential commands fail, and one host could mark any node's name as deleted.

**Cause.** The registry was unsigned, so directories counted copies instead. They also read each digest from one host only, which could answer with another registry.

**Fix.** Each entry has an HMAC under a key that [derives from the account seed](../host-registry.md#signed-entries). An entry without it is ignored, and one copy with it counts. If a host does not deliver the registry of its digest, the other hosts with that digest are asked. The counting and the unconfirmed hosts are deleted.

**Cost.** 33 bytes and one HMAC for each entry. A viewer has no key, and believes every host. A revoked operator who has kept the seed can still sign, but needs a valid host to deliver the entry.

**Tests.** `TestForgedRegistriesChangeNoHostOrName`, `TestOnlyEntriesWithTheOperatorsTagAreVerified` and `TestHostMergesSignedCopiesAsADirectoryDoes`.
