# `pruned` for blocks whose holders were paused and evicted

Found by a model that tested the fix for [archive outages](bug-archive-outage.md).

**Symptom.** A block's three holders were paused until their eviction. The archive returned and reported the block as lost, so an accepted transfer was `pruned` until they resumed.

**Cause.** The archive concluded a loss once all members lacked a block. An eviction thus counted as evidence that a disk was gone.

**Fix.** Nodes record evictions beside the archive names, and exchange them in summaries, since an archive that catches up from a snapshot never executes those blocks.
An archive reports a loss only after each node that was evicted at or above the gap's first height has answered, joined again, drained or been given up.
Once an archive has no open gap, all earlier records are dropped, so a healthy network has none. `drain`, `host remove` and `recover --destroyed` now give up other nodes as they do archives.

**Rejected.** Waiting for every silent peer in the address book: that includes drained nodes, and lacks nodes that joined while the archive was down.

**Cost.** A node that died during an archive outage keeps look-ups of lost history at 503 until the operator gives it up. The archive's warning names it.
Summaries and the `archives` file have the optional field `evictions`. An eviction that only nodes of the previous release executed is not recorded.

**Tests.** `TestBlocksAreNotLostWhileAnEvictedNodeMayHoldThem`, `TestEvictionsAreDroppedOnceAnArchiveHasTheOlderBlocks`, `TestNodesAreToldOfTheDrainOfAStoppedNode`.
