# `snapshot save` failed after a skipped snapshot

Found by a model that tested the operator's tools.

**Symptom.** A full disk made every node skip one snapshot. The command then failed until the next one, although the previous was stored.

**Cause.** [An earlier fix](bug-snapshot-save.md) accepted only the newest committed height.

**Fix.** It tries up to three earlier heights, each against the hash that the chain carries, and says so. It never falls back to the genesis.

**Cost.** None.

**Test.** `TestSnapshotSaveTakesAnEarlierStateIfEveryNodeSkippedTheNewest`.
