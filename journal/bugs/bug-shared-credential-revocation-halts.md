# Revoking the shared host credential halted the chain

A model that tested release 4's access control found it.

**Symptom.** After each agent was restarted with its own `--credential`, `credential revoke hosts` exited 0 and no node served.

**Cause.** A validator outlives its agent and keeps its credential's path. The guard counted only the agents' names.

**Fix.** An agent reports the credential of each running node. `credential list` shows it, and `revoke` asks for `restart --all` while such a node runs. After `--force`, a node takes its agent's certificate in place of its revoked one.

**Cost.** The procedure has a rolling restart. An agent of release 4 reports no node, so the guard needs upgraded agents.

**Tests.** `TestSharedCredentialIsRevokedOnlyOnceNoNodeUsesIt` and `TestNodeWhoseInstalledCredentialIsRevokedUsesItsAgents`.
