# A revoked host kept the current secrets

A model that tested release 4's access control found it.

**Symptom.** Two owners' directories each revoked one host, and both exited 0. Every node still accepted the token of one of those hosts.

**Cause.** The merge kept both revocations but only one new generation, which the other revoked host had received.

**Fix.** A host's revocation, made or merged, marks every generation of the policy as exposed. Publishing rotates until the active one is unmarked. It also resumes a rotation of the authority that a merge has displaced.

**Cost.** One more rotation after such a merge.

**Tests.** `TestRevocationThatLosesAMergeStillReplacesTheSecrets` and `TestMergeResumesTheRotationThatItDisplaces`.
