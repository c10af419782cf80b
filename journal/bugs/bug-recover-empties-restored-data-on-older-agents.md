# An unconfirmed `recover` made agents of release 2 delete restored data

Found by a model that tested recent fixes. An [earlier fix](bug-recover-beside-restored-data.md) caused it.

**Symptom.** Four hosts were reinstalled, and their data directories were put back. One had an upgraded agent. `recover` emptied the other three directories before its confirmation.

**Cause.** One restored directory made `recover` create every missing node, and an agent of release 2 empties the directory of a node that it creates.

**Fix.** Before the confirmation, `recover` creates only the nodes whose hosts report a restored directory. If there is one, it also refuses while an agent that cannot report lacks a node, because the final start would empty that directory.

**Cost.** In that case the agent must be upgraded, or its nodes named with `--destroyed`.

**What is left.** The known issue `older-agent-deletes-restored-data`. To reproduce it, reinstall a host with an agent of release 2, put `nodes/NAME/data` back, and run `up`, or confirm a `recover` in which no upgraded agent holds restored data. The directory is emptied, and `recover` drops the blocks that only it held. That agent reports nothing about a directory without a record. The remaining remedy, which was not tried, is to create no node again on such an agent; no empty host of release 2 could then rejoin.

**Tests.** `TestRestoredNodeIsNotCreatedOnAnOlderAgent`, and the expected failure `TestUpDoesNotLetAnOlderAgentEmptyARestoredDirectory`.
