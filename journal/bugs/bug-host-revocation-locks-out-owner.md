# Revoking a host ended another owner's API access

A model that tested release 4's access control found it.

**Symptom.** A replay from a second owner's directory got 401 from every node.

**Cause.** The owner's token derived from the hosts' secret, which the revocation replaces.

**Fix.** It derives from the authority's key, and is an ordinary grant, so nodes of release 4 accept it.

**Cost.** A policy of release 4 gets the grant with its next rotation or host revocation. Until another owner's directory has merged that policy, as `up` and every `credential` command do, it has the earlier token.

**Tests.** `TestOwnersTokenOutlastsTheHostsSecretsButNotItsAuthority` and `TestRevocationThatLosesAMergeStillReplacesTheSecrets`.
