# `recover` advised a newer release, which cannot help behind agents of release 2

Found by a model that tested the operator's tools, on real processes.

**Symptom.** `recover --release` with this release was refused as release 2, with the advice to pass a newer one.

**Cause.** Such an agent decodes the release's answer into its own type, which drops the results of [both checks](bug-recover-with-release-2-agents.md). The refusal is right, but its text and the docs were wrong.

**Fix.** Both name only the restart of the agents.

**Test.** `TestNoEpochStartsUncheckedWithAgentsOfRelease2`.
