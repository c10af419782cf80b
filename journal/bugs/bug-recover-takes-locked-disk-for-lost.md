# `recover` took a locked disk for a lost one

Found by a model that killed an agent during a copy from a history store.

**Symptom.** An immediate `recover` said that no disk holds a block, and advised `restore`.

**Cause.** The release's process outlived the agent and still had the data directory open. The survey counted that error as a lost disk, and the advice ignored disks that are known to be intact.

**Fix.** A locked disk counts as intact, like a full one, so no epoch starts without it. `restore` is advised only if no such disk exists.

**Test.** `TestRecoveryTakesNoLockedDiskForLost`.
