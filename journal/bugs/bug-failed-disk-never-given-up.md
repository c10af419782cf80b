# No advised command gave up a node with a failed disk

Found by a model that tested the operator's tools.

**Symptom.** After EIO on the only archive node's disk, `recover --destroyed` for it left the network waiting for its blocks, and `drain` waited until its timeout. Once any heights were lost, the drain of an ordinary node with a failed disk waited too, and one on a dead host was refused. No message named a way out.

**Cause.** `recover` retired a destroyed node only if its host was silent. `drain` assumes that a node without a report may hold every block.

**Fix.** `recover` also retires a destroyed node whose disk is unreadable. `drain` names the steps that give the blocks up: an empty data directory, or `host remove --force`.

**Rejected.** Ignoring the archives' `lost_ranges` in a drain. An archive does not wait for a node that was evicted while the history was complete, so that node may hold blocks that count as lost, and its drain is what copies them.

**Second fix.** An archive node reports which peers have told it that they lack its lost heights, and a drain ignores those heights for exactly those nodes.

**Cost.** The optional status field `loss_witnesses`. It is not stored, so the extra step is still needed for a node that has been silent since the archive node's start.

**Tests.** `TestDestroyedNodeIsLostUnlessItsDiskWasRead` and `TestLostHeightsBlockNoDrainOfANodeThatLackedThem`.

**Open.** `TestLostHeightsBlockNoDrainAfterTheArchiveRestarts` shows the remaining case, as an expected failure. Storing the witnesses would make it pass, and was rejected. While the archive node is down, a witness can get those blocks from a peer that returns briefly, from `recover` or from a backup. If it is silent afterwards, the restarted archive node has the same files as if it had got nothing, and the drain would delete the only copy. The refusal loses nothing, and names the steps that give the blocks up.
