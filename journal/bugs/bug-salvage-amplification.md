# Salvaging one badly damaged segment took 633 MiB of disk

Found by a model that tested storage.

**Symptom.** One flipped bit in every 128 KiB of a 32 MiB segment also took 720 MiB of memory.

**Cause.** Each run of intact blocks got an index sized for the whole file, and all were in memory and open at once.

**Fix.** Each index is sized for its run's transfers. A run is sealed before the next begins, and at most 24 keep a descriptor.

**Cost.** None.

**Tests.** `TestSalvageOfManyRunsDoesNotGrowTheHistory`.
