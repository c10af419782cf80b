# An agent applied an action without names to all its nodes

Suspected by a model that read the agent, and confirmed with the test below.

**Symptom.** An authenticated `apply-action` call with `wipe` and no `names` wiped every node of the host. No command sends such a call.

**Cause.** The agent passed on a default that exists for its own uninstallation.

**Fix.** The agent refuses an empty list.

**Cost.** A program that calls the agent directly must name the nodes.

**Tests.** `TestAgentRefusesAnActionWithoutNames` in `internal/operator/cluster`.
