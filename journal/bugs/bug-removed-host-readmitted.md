# A removed host got the new secrets after a rotation

A model that tested release 4's access control found it.

**Symptom.** `up --hosts` gave a new certificate to a lost host that had only the earlier `credential.pem`.

**Cause.** The owner trusted a retired authority at every address until all hosts had confirmed, and `up` never forgot one.

**Fix.** Each retired authority lists the hosts that missed its end. The list only shrinks, also in `up` and after `host remove`.

**Cost.** A host that misses a rotation and returns at another address needs the new `credential.pem`.

**Tests.** `TestRemovedHostIsNotReadmittedAfterARotation` and `TestRetiredAuthorityIsTrustedOnlyAtOutdatedHosts`.
