# A lagging node never served while the only holder of its blocks could not read them

Found by a model that tested the fix of [the snapshot livelock](bug-snapshot-download-livelock.md), which caused it.

**Symptom.** The validators had pruned the blocks after a restarted node's head, and the archive's store was unavailable. The node stayed in `catching_up`, although four peers offered a snapshot.

**Cause.** It prefers blocks that are cheaper than the snapshot, or few, and took a peer's list of ranges as proof that they would arrive. A failed snapshot download fell back to blocks, but not the reverse. The rule for few blocks had the same mistake in release 4.

**Fix.** After two failed downloads in a row, with no import between them, the node takes any committed snapshot above its head. Excluding a holder's unproven ranges would miss a hung disk, or a store that fails after its proof.

**Cost.** Two transient failures can cause a snapshot download and a backfill that blocks would have avoided. A sole holder that is slow but supplies blocks is still preferred.

**Tests.** `TestSnapshotReplacesBlocksThatTheirHolderCannotSupply`.
