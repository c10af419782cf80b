# `restart --resync` deleted the last holder that does not prune

Suspected by a model that read the code, and reproduced by another on real processes.

**Symptom.** In an archive outage, the only upgraded node was resynced, because nodes of release 2 still had its blocks. They then pruned them.

**Cause.** A draining node checks its peers' releases itself. A resync relied only on the heights that they reported.

**Fix.** The blocks that a node keeps for an archive node need a holder that is an archive node or reports `known_archives`. A stopped node counts as keeping all blocks.

**Wrong guess.** `retention_bytes` does not tell the releases apart: release 2 reports it too. The unit test passed, and the real case failed.

**Cost.** Such a resync needs an archive node, another upgraded holder or `--force`.

**Test.** `TestResyncCountsNoNodeOfRelease2AsTheKeeperOfUnarchivedBlocks`.
