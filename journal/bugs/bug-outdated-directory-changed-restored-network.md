# A directory from before a rollback changed the restored network

**Found by** a model tester, on real processes.

**Symptom.** `up` in another operator's old directory exited 0, created deleted nodes again, and made the restored network forget a live host.

**Cause.** A directory was bound only to the genesis hash, which a restore keeps.

**Fix.** The settings that hosts store have the epoch of the restore. A directory with an earlier one sends no registry, and its `up`,
`add` and `host remove` fail and advise `attach`. Its other commands still act on the restored nodes.

**Cost.** One more setting, and one more call to each host that gets the registry.

**Test.** `TestDirectoryFromBeforeARestoreChangesNoHostOrNode`.
