# A rotation without a network undid a revocation

A model that tested release 4's access control found it. `TestAccessSeeds` found the lock-out.

**Symptom.** One directory revoked a client. Another ran `down --delete`, `credential rotate` and `restore`, and the token worked again. If the first had revoked a host, every host refused the second's policy for good.

**Cause.** The merge ignored a policy that the new authority had not signed. A host skipped its own check across generations, and two generations could have one number.

**Fix.** The merge takes revocations from every authority that the owner holds, and numbers its generations above theirs. A host refuses any update that drops a revocation.

**Cost.** Whoever has a leaked authority and reaches a host that missed the rotation can add revocations.

**Tests.** `TestRotationWithoutANetworkKeepsRevocations`, `TestHostRefusesARotationThatDropsARevocation` and `TestRotationWithoutHostsSupersedesTheirLaterSecrets`.
