# `restart --resync` deleted a dropped chain whose log was damaged

Found by a model that tested backups and recovery.

**Symptom.** A stopped node alone held ten accepted transfers that `recover` had dropped. With one bit of its log flipped, an unforced resync deleted them.

**Cause.** The check that the node's last block is in the network's chain was skipped if the log could not be read. It also never read the history, which outlives a quarantined log.

**Fix.** A read error refuses the resync, and the last block is the highest of the node's report, its log and its history.

**Cost.** A stopped node with a damaged log must be started before an unforced resync. An agent of release 2 cannot read the history for this check.

**Tests.** `TestResyncRefusesANodeWhoseLastBlockCannotBeRead` and `TestResyncKeepsABlockThatOnlyTheNodesHistoryHas` in `internal/operator/cluster`.
