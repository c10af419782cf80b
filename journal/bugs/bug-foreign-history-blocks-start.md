# Another network's history kept a node from starting

Found by the [system test](../system-test.md).

**Symptom.** A stopped node's `history/` was replaced with a longer one from another network. The node stayed `catching_up` with "the snapshot may be wrong", also after restarts.

**Cause.** The start compares the newest snapshot with the hash in a later block of the history, before anything has proven that history. The foreign block contradicted the snapshot, so the node waited without a limit
for a replacement. It accepted none from its peers, whose chain lacked its highest stored block.

**Fix.** A history that has another block at the snapshot's height is no evidence about the snapshot. The node loads the state, whose ancestry refutes the history.

**Test.** `TestSnapshotHashInAnotherNetworksHistoryDoesNotDelayTheStart`.
