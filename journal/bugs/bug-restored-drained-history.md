# The history of a restored drained node was never archived

Found by a model that tested restored data.

**Symptom.** A drained archive node's data was put back on a reinstalled host, and its successor's disk was lost. Old transfers stayed `pruned` after `recover` and `up`.

**Cause.** The search for holders required `WasStarted`, which a new record lacks. The fork check before a drained node's deletion had the same mistake. `up` alone did not create a drained node at all.

**Fix.** Both consider every drained node with files, and `up` creates one on a restored data directory. It only reports a failure of that.

**Cost.** `up` makes one more call to a host that lacks a drained node.

**Test.** `TestUpArchivesTheBlocksOfARestoredDrainedNode`.
