# A second directory changed the history stores from its outdated list

Found by a model that tested the operator's commands on real processes.

**Symptom.** After one directory had added a store, another's removal of the old one was refused for good. After one had given a store a new marker,
another's `restart --history-store` wrote the old marker's ID to every node, and the intact store got no more writes.

**Cause.** That command read the stores from `network.json` without merging the hosts' settings. So did the check of the stores in `discard`.

**Fix.** Both merge the settings first, as `recover` does.

**Tests.** `TestChangeOfStoresKeepsTheMarkerThatAnotherDirectoryHasWritten` and `TestDiscardChecksTheStoresThatAnotherDirectoryHasSet`.
