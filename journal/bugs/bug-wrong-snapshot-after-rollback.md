# A pruned node served a faulty release's snapshot after its rollback

**Found by** a model that tested upgrades.

**Symptom.** A release wrote three wrong snapshots. Rolled back before a block carried the newest one's hash, the node served a wrong balance, and then diverged.

**Cause.** With no proven snapshot and a pruned history, the node could not compute the state, and peers offer only committed snapshots. It then used the file unchecked.

**Fix.** The node tries a download and a computation from its peers' blocks in turn. If the chain contradicts its last checkable snapshot, it starts no engine until one succeeds.
Waiting only for the download, the first idea, would deadlock a chain that needs this node's vote to reach the committing block.
`recover` had the same fallback. It now executes the chain on another survivor, and fails if none has a usable state.

**Cost.** Such a node stays `catching_up` until an archive answers or the chain commits to the snapshot. A node with a gap in its history
and no contradicted snapshot tries its peers for about 2 s, and then starts from its file, since it may be the only node. [A later fix](bug-unchecked-snapshot-served.md) holds its reads back.

**Tests.** `TestPrunedNodeReplacesTheLastOfSeveralWrongSnapshots`, `TestEpochIsNotBuiltOnTheSnapshotOfAFaultyRelease`.
