# An unconfirmed `recover --keep` had already moved the survivor

Found by a model that tested the first version of the [markers](../store-markers.md) on real processes.

**Symptom.** The command exited 1 with "No chain was changed", but the survivor had a clone's blocks, and the network's own branch could no longer be kept.

**Cause.** The copy from the stores preceded the guard and the prompt.

**Fix.** With `--keep`, both now come before the copy too.

**Cost.** Such a recovery asks twice.

**Test.** `TestRecoveryKeepsTheBlocksThatOnlyTheStoreHolds`.
