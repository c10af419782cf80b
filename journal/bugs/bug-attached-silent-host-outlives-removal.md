# A host that was silent during an attach outlived its removal

`TestAccessSeeds` found it in 2 of 50 seeds, before any release had the hosts' registry.

**Symptom.** After another directory's `host remove`, `down` still named that host and did not exit 0.

**Cause.** The attach recorded the host without an ID, and the registry removes hosts by ID.

**Fix.** Such a record takes the ID that the registry has for its address, if there is exactly one.

**Cost.** None.

**Test.** `TestHostThatWasSilentDuringAnAttachFollowsItsRemoval`.
