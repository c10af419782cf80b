# An alias, a failed listing and an unsynced file passed for proof

Found by a model that reviewed the code, with package tests.

**Symptom.** A directory and a link to it let segments go without `--durable-store`. One round without file descriptors marked every stub as lost. An object whose writer had crashed before its sync was read back from the page cache.

**Cause.** Stores were told apart by their URLs, the directory driver's listing skips what it cannot read, and only the writer of an object synced it.

**Fix.** Stores that have each other's [marker](../store-markers.md) are one copy, and a listing without the marker proves nothing. A directory is listed with `os.ReadDir`. An object that exists is synced before a write, a read-back or a backup relies on it.

**Cost.** Two syncs of clean files for each such object.

**Test.** `TestStoresAreProvenUnderFaults`, `TestListingThatFailsIsNotEmpty` and `TestExistingObjectIsSynced`.
