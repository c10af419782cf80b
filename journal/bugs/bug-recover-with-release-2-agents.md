# `recover` skipped two checks if the agent and the release were both release 2

Left open by the fixes for [unprovable snapshots](bug-recover-unprovable-snapshot.md) and [rule versions](bug-recover-activates-rules.md).

**Symptom.** The new epoch could start from a faulty release's snapshot, or activate a rule version that its nodes lack.

**Cause.** The release makes both checks, or else the agent. If neither could, `recover` continued.

**Fix.** It refuses before it writes, and names the remedy. A restart of the agents with this binary changes no node's release.

**Rejected.** Checking on the operator's machine: an agent of release 2 gives no access to a stopped node's snapshots.

**Cost.** That recovery needs the agents' upgrade, which is the first step of an upgrade anyway. A recovery that starts no epoch is unaffected.

**Test.** `TestNoEpochStartsUncheckedWithAgentsOfRelease2`.
