# A node served blocks that `recover` had dropped

**Found by** two models, which tested storage and restores.

**Symptom.** A disk was offline during `recover`, and returned with a flipped bit in its log. Its node became `serving`, and
reported a transfer as accepted whose rival the new epoch had accepted.

**Cause.** Without its log the engine restarts at the snapshot, while the history keeps the later blocks. State sync compared only the engine's head
with the new epoch, and then installed a snapshot above the dropped blocks, so no parent link ever met them.

**Fix.** The comparison uses the highest stored block, and precedes the installation of every snapshot from peers, also the one that replaces an
unreadable file. At each start, and after learning where an epoch began, a node checks the end of every range of its history. That also exposes
a disk which an earlier release left with dropped blocks below a gap. A log that contradicts the history used to end the process at every start, and is now a divergence.

The verdict goes to the file `diverged`, and no engine runs while it holds. It ends only if a later epoch keeps the node's chain.

**Rejected.** Treating backfill's `ErrForked` as a divergence: the same error means that one peer sent a wrong block. For the same reason, a mismatch
that state sync finds within one epoch is not stored, nor one with an epoch whose start no node has recorded.

**Cost.** One header request before a snapshot download, if a peer holds the node's height. A new file, which earlier releases ignore.

**Tests.** `TestDroppedBlocksAboveTheHeadAreNotSkipped`, `TestDroppedBlocksBelowAGapAreFound`, `TestLogThatContradictsTheHistoryIsADivergence`,
`TestDivergenceLastsUntilALaterEpochKeepsTheChain`.
