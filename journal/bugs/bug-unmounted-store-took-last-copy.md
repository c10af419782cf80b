# An archive dropped its segments into a bare mount point

Found by a model that tested backups and history stores on real processes.

**Symptom.** With the stores unmounted for 25 s under load, the archive uploaded into the mount points and dropped its segments, and the peers pruned. The next mount hid the objects, and 76 of 97 look-ups got 503.

**Cause.** Any directory that existed passed for the store, and a node without stubs even created it.

**Fix.** A store counts only with its [marker](../store-markers.md), which is checked before each write and after each read-back. No node creates a store's directory.

**Cost.** One more request for each upload and read-back. A store whose marker is deleted is down until the operator names it.

**Test.** `TestStoresAreProvenUnderFaults`, `TestStoreOfRelease4IsMarkedOnlyByAnObjectOfItsChain` and `TestUnmountedStoreBlocksDiscardUntilItIsGivenUp`.
