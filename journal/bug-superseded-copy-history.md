# Blocks stayed `pruned` on the stopped copy of an archive node (partly open)

Suspected by the model that fixed [bug-spare-displaced.md](bug-spare-displaced.md), and reproduced by another.

**Symptom.** A spare had replaced the machine of the only archive node. The repaired machine booted while the spare was down, and its stale copy rejoined. When the spare returned, `up` stopped its copy, the only holder of 53 blocks. Their transfers stayed `pruned`, and `host remove` refused the spare with no remedy but `--force`. A repaired machine's own old blocks were stranded in the same way.

**Cause.** Only one process can have a name, and nothing read the history of the other copy.

**Fix.** `up` compares each unlisted copy with the archives' gaps. If it holds blocks that no node serves, and they link by hash to an archive's chain, `up` stops that archive, copies them and starts it again.

**Rejected.** Preferring the copy with more history. Each can hold blocks that the other lacks.

**Cost.** One archive node is down during the copy, if the quorum can spare it. Agents need two new tasks. Blocks below a gap that no disk fills cannot be linked, and stay where they are.

**Still open.** While the spare is down, the stale copy reports those blocks as lost. Nodes track the holders of blocks by name, and that name answers. Tracking keys instead would make them wait for ever after each wiped or restored archive disk, which looks the same to them. That was not built.

**Tests.** `TestUpArchivesTheBlocksThatOnlyASupersededCopyHolds`, and the expected failure `TestStaleCopyOfAnArchiveReportsNoBlockOfTheSilentCopyAsLost`.
