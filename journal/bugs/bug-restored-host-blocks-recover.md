# A restored data directory blocked `recover`

Found by a model that tested recent fixes. An [earlier fix](bug-recover-beside-restored-data.md) caused it.

**Symptom.** If a restored `nodes/NAME` was read-only, `recover` failed even with `--destroyed NAME`. If the data was put back before the agent's first start, `recover` and `up` failed for a missing release.

**Cause.** `recover` required the creation of every restored node. An agent installed its `default` release only if `nodes/` did not exist.

**Fix.** `recover` creates the destroyed nodes last, and only reports a failure there. An agent also installs `default` if it has neither a genesis nor a release.

**Cost.** The disk of a destroyed node that cannot be created is not read, and the confirmation lists it as lost.

**Tests.** `TestFailedCreationOfADestroyedNodeIsTolerated`, `TestAgentThatFirstStartsOnRestoredDataInstallsItsRelease`.
