# Nodes pruned the blocks that a stopped archive lacked

Found by a model that checked clients' histories against the promises.

**Symptom.** With the only archive down for longer than the others' retention, an accepted transfer became `pruned` everywhere. No disk had failed.

**Cause.** Pruning looked only at the size of the local history.

**Fix.** The store prunes only the heights that `statesync.Pruner` gives it. The pruner asks peers in each round, and needs a staying archive that has synced a
block, or three holders that precede the node in a ranking by name and height. A node with a low disk may leave a block to any two members with room. Once fewer
than two have room, nodes refuse transfers. An archive's backfill searches all members in the same ranking, since a random sample of six misses three holders among thousands.

**Rejected designs.**

- The archive role as chain state needs a new rule version, so it would protect nothing until activation and would end rollbacks.
- Three fixed holders with no questions asked lose the block if those three joined after it.
- Remembering an archive's last report lets nodes prune blocks that a wiped archive could still have copied back.
- Refusing transfers when any one holder is full lets one disk stop the network.

**Cost.** At most 20 rounds a second in the whole network, each usually two small calls. Pruning starts a second or two after a start, and at 2,000 validators up to 200 s after it.
During an outage, disks exceed `--retention`. A [later fix](bug-copies-not-replaced.md) replaces lost copies.
Summaries have new optional fields. Nodes of the previous release prune as before.

**Tests.** `TestOutageOfTheOnlyArchiveLosesNoBlock`, `TestFewNodesKeepWhatAnAbsentArchiveLacks`, `TestTransfersAreRefusedOnlyOnceNoRoomIsLeft`, `TestLeavingNodesCountAsNoCopy`, `TestPruningRequiresCopies`.
