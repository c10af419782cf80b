# A store could be removed while it held the only copy

Suspected by a model that tested backups and history stores.

**Symptom.** One `restart --all` without `--durable-store` let the next replace the only store. The manual's test for a finished copy counted objects, so earlier backups in the new store passed it at once.

**Cause.** The guard read only the last flags, and left the rest to the operator.

**Fix.** A store is removed only if each archive node reports that the remaining ones hold every block that its disk lacks. `--destroyed-store` gives one up by name.

**Cost.** The removal needs every archive node running, on this release.

**Test.** `TestStoreIsRemovedOnlyOnceAKeptOneHoldsItsBlocks` and `TestRunningNetworkGetsAStoreAndMovesToAnother`.
