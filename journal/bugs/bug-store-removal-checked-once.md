# The removal of a store trusted one early listing

Found by a model that tested the first version of the [markers](../store-markers.md) on real processes.

**Symptom.** The repeat of an interrupted removal skipped the check, and heights 196 to 249 were left in the removed store. A kept store's damaged object passed it, and its blocks were lost. With archives of release 4, the refusal named no remedy.

**Cause.** The check compared only the settings, ran once before the rollout, and read no object.

**Fix.** It also reads the archives' own stores, and runs again before each archive's restart. That archive's host then reads every object from the kept stores, and copies a damaged one from the removed store. The refusal names the release.

**Cost.** A removal reads the whole tiered history once for each archive. [A later fix](bug-store-removal-leaves-last-copy.md) covers the time between that check and the restart.

**Test.** `TestStoreIsRemovedOnlyOnceAKeptOneHoldsItsBlocks`, `TestDamagedObjectOfAKeptStoreIsReplacedBeforeTheOtherIsRemoved` and `TestRunningNetworkGetsAStoreAndMovesToAnother`.
