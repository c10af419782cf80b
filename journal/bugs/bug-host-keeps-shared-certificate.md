# A host with its own credential kept the shared certificate

A model that tested the fixes of access control found it.

**Symptom.** After that host's revocation, an agent with its `credential-update.pem` fetched the new secrets as `hosts`.

**Cause.** The file kept the earlier certificate until the next policy.

**Fix.** The agent rewrites it within 5 s of the change. A copy from before still works while `hosts` is valid, like any copy of the shared file.

**Cost.** None.

**Tests.** `TestHostKeepsNoCertificateThatItHasReplaced`.
