# Two draining archive nodes waited for each other

Found by a model that tested the fixes for archive nodes.

**Symptom.** Two archive nodes that were drained through their control files never left. Nor did the only one, if its successor was drained too.

**Cause.** A leaving archive node promoted a member only if no other was registered, even a leaving one.

**Fix.** One that replies that it is leaving no longer counts. A silent one still does.

**Cost.** Each of the two may promote a member.

**Test.** `TestArchivesThatDrainTogetherPromoteASuccessor`.
