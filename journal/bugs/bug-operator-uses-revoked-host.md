# An issued operator added nodes to a revoked host

A model that tested release 4's access control found it.

**Symptom.** `add` started a node there, which never joined.

**Cause.** An issued file had no revocations, and placement did not compare the hosts' policies.

**Fix.** An issued file names the revoked hosts. Placement leaves out a host that lacks a revocation and cannot fetch it, which covers earlier files.

**Cost.** With a file from before the revocation, `host list` still shows that host as up. Agents of release 4 do not describe their policy, so they are not compared.

**Tests.** `TestIssuedOperatorAddsNodesOnlyToCurrentHosts` and `TestOwnersTokenOutlastsTheHostsSecretsButNotItsAuthority`.
