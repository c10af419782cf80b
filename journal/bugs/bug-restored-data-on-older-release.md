# A restored data directory started on a release that destroyed its blocks

Found by a model that tested restored data.

**Symptom.** After a reinstallation of every host, `up` chose the network's first release, and release 1 quarantined all chains. `up --to-release` with release 2 pruned blocks that no archive node had.

**Cause.** The checks of a rollback compare the target with the release in the node's record. A new record already has the target.

**Fix.** A host refuses to create a node on data that a later release wrote, if the chosen one would destroy blocks. The evidence is the head's rule version for release 1, and `disk_generation` in the `archives` file for release 2. The operator creates the node on its last release, and a rollback then meets the usual checks. A flag in the record was rejected, because every command that starts a node would have to obey it.

**Cost.** Release 2 rewrites the `archives` file hourly, so a directory that was saved just after a rollback was refused too, until [another fix](bug-release-check-of-restored-data.md).

**Test.** `TestNodeIsNotCreatedOnDataOfALaterRelease`.
