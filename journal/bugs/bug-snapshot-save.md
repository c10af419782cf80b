# `snapshot save` wrote the genesis, or a wrong state, and exited 0

Found by two models, of which one tested restores and one followed earlier leads.

**Symptom.** On a stopped network whose n0 had been down for long, the command replaced a good backup with the genesis state. With n0 on a release that writes
wrong snapshots, most saves had a hash that the chain does not carry.

**Cause.** Nodes were ordered by the height in their status, which is 0 for all stopped ones, and the first file that decoded was taken.

**Fix.** The command first finds the chain's head: from the nodes that follow a quorum, or else from every disk, where a later epoch beats a longer chain. The head
determines the snapshot's height and the block that carries its hash. Nodes are then tried until one's state has that hash. The genesis state is written only if no
node that could not be read may be further.

**Cost.** On a stopped network every node's log is read, and the agents must be of this release.

**Test.** `TestSnapshotSaveTakesTheNewestStateThatTheChainCarries` in `internal/verify/e2e`.
