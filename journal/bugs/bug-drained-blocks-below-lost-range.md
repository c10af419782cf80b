# Blocks below a lost range stayed on a drained node's disk

Left open by an [earlier fix](bug-drained-history-not-copied.md), and reproduced by a model on real processes.

**Symptom.** The archive node drained, and its successor's disk was lost much later. The drained disk's transfers were answered `pruned`.

**Cause.** Only a stored child could prove a copied block.

**Fix.** An epoch has one chain, so the epochs of the block and of a later stored one, with the recorded starts of the epochs, prove it too. That block then proves its ancestors. A diverged node is no such source.

**Later.** A source whose highest blocks a recovery had dropped needed [another fix](bug-drained-copy-skipped.md).

**Cost.** Two more tasks in the agent.

**Test.** `TestUpArchivesTheBlocksOfAnyDrainedNodeThatIsOnTheChain`.
