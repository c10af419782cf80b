# Blocks stayed `pruned` on the stopped copy of an archive node

Suspected by the model that fixed [bug-spare-displaced.md](bug-spare-displaced.md), and reproduced by another.

**Symptom.** A spare had replaced the machine of the only archive node. The repaired machine booted while the spare was down, and its stale copy rejoined. When the spare returned, `up` stopped its copy, the only holder of 53 blocks. Their transfers stayed `pruned`, and `host remove` refused the spare with no remedy but `--force`. A repaired machine's own old blocks were stranded in the same way.

**Cause.** Only one process can have a name, and nothing read the history of the other copy.

**Fix.** `up` compares each unlisted copy with the archives' gaps. If it holds blocks that no node serves, and they link by hash to an archive's chain, `up` stops that archive, copies them and starts it again.

**Rejected.** Preferring the copy with more history. Each can hold blocks that the other lacks.

**Cost.** One archive node is down during the copy, if the quorum can spare it. Agents need two new tasks. Blocks below a gap that no disk fills cannot be linked, and stay where they are.

**Second fix.** While the spare was down, the stale copy reported those blocks as lost, because nodes tracked holders by name and that name answered. Tracking keys was rejected: nodes would wait after each wiped or restored archive disk.
Each data directory now has a generation, the time of its first start, and peers record each archive's newest one with the lowest height that it offered. A wiped disk is the newest, and a restored one keeps its generation, so neither waits.
An older one that lacks such heights lists `NAME@copy` as evicted, until it has the blocks or the operator gives them up. It then becomes the newest.

That adds optional fields to summaries and to the `archives` file. It needs the spare's clock to be past the stale copy's first start, and both copies to have run this release before the replacement.

**Tests.** `TestUpArchivesTheBlocksThatOnlyASupersededCopyHolds`, `TestStaleCopyOfAnArchiveReportsNoBlockOfTheSilentCopyAsLost`, `TestOnlyAnOlderDiskWaitsForAnotherCopy` and `TestForcedRemovalGivesUpTheCopyOnASpare`.
