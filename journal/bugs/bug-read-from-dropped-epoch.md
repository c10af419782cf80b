# Reads waited for a height that a recovery had dropped

A model that tested the clients and verdicts suspected it from the code, and another reproduced it on real processes.

**Symptom.** A node with the longest chain was suspended and cut off during `recover --force`, and then resumed. `balance` and `transfer` waited for its height, 251, and failed, although the new epoch was serving at height 73. The suspected wrong balance did not show.

**Cause.** A reader took the highest node's height as its minimum, and heights of different epochs cannot be compared.

**Fix.** It leaves out a node that does not serve and reports an earlier epoch than another node.

**Releases 1 and 2** report no epoch. An attempt to compare the epochs of the nodes' last blocks failed on real processes, because the resumed node
answers 503 for its blocks. [A later fix](bug-answers-from-dropped-epoch.md) reads the epoch from a serving node's block, and ignores their stalled nodes if it is above 0.
The height record still keeps such a read from being older than an earlier answer.

**Cost.** One block read in a probe that finds a stalled node beside a serving one of those releases.

**Test.** `TestReaderIgnoresAHigherNodeOfAnEarlierEpoch` and `TestReaderIgnoresAHigherNodeOfRelease2WithDroppedBlocks`.
