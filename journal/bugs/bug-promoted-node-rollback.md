# A promoted node lost the role on release 2, and pruned the history

Found by a model that tested the fixes for archive nodes.

**Symptom.** A draining archive node promoted a hand-started member. Restarted on release 2 with the same flags, that member deleted the only copy of the old blocks.

**Cause.** The role was stored only in files and fields that release 2 does not read.

**Fix.** A node that no host manages adds `"archive": true` to its control file before it accepts the role.

**Cost.** The node rewrites a file of the operator's, once, and could undo an edit made at that instant. A node without a control file has nowhere to tell release 2, so it refuses the role. If all members do, the drain waits for the operator to add an archive node, and says so.

**Test.** `TestOutcomesSurviveAControlFileDrainOfTheOnlyArchive`.
