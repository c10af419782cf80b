# A starting archive node was taken for an empty one

Found by two models, which tested the operator's tools and the upgrades.

**Symptom.** `drain` or `host remove` of the only archive node exited 0 within 2 s if that node was stopped, and accepted transfers became
`pruned`. `restart --resync` deleted the history if it ran while the node started.

**Cause.** A node answers `/v1/status` before it has opened its store, with height 0 and no ranges. The policy assumed the worst only
for a node that gave no answer at all. `drain` starts a stopped node itself and polls 100 ms later, so it met that phase often. The resync's
fork check had the same flaw: it took a read error for a disk without blocks.

**Fix.** A report counts only once the store is open (`HasHistoryReport`), and a read error refuses the resync. `status` no longer calls
heights lost while a starting node may hold them. Since any report can be wrong or old, the host now makes the last check: each unforced
deletion carries the heights that the remaining nodes reported, and the host compares them with the segment files of the stopped node. An unreadable
file counts as every height that its name allows. This also protects a node that was drained long ago, if its successor has lost the copy since.

**Cost.** The host reads the table of each sealed segment before a deletion. A stopped node with an unreadable log must be started, or
resynced with `--force`. An agent of release 2 ignores the new field, so there only the command checks.

**Tests.** In `internal/operator/cluster`: `TestStartingArchiveIsNeitherResyncedNorDrained`, `TestHostRefusesToWipeBlocksThatItsNodeDidNotReport`,
`TestResyncRefusesANodeWhoseLastBlockCannotBeRead` and `TestHostRemovalKeepsADrainedNodeWithTheOnlyCopy`.
