# Reads waited for a height that a recovery had dropped

A model that tested the clients and verdicts suspected it from the code, and another reproduced it on real processes.

**Symptom.** A node with the longest chain was suspended and cut off during `recover --force`, and then resumed. `balance` and `transfer` waited for its height, 251, and failed, although the new epoch was serving at height 73. The suspected wrong balance did not show.

**Cause.** A reader took the highest node's height as its minimum, and heights of different epochs cannot be compared.

**Fix.** It leaves out a node that does not serve and reports an earlier epoch than another node.

**Cost.** None. Releases 1 and 2 report no epoch, so such a node of theirs can still be chosen, and so can one that is the only node to answer.

**Still open for those releases.** The same case failed on release 2. An attempt to compare the epochs of the nodes' last blocks failed on real processes, because a stalled node
answers 503 for its blocks. Ignoring it by its height alone could turn an error into a stale read.

**Test.** `TestReaderIgnoresAHigherNodeOfAnEarlierEpoch`, and the expected failure `TestReaderIgnoresAHigherNodeOfRelease2WithDroppedBlocks`.
