# The history checks were skipped if the directory knew of no archive node

Found by a model that tested the operator's tools, on real processes.

**Symptom.** Another directory, or a drain that was interrupted, had promoted the only archive node. While its host was silent, an unforced `drain` or `host remove` gave it up, and accepted transfers were answered `pruned`. With a silent archive node that was started by hand, an unforced rollback to release 2 pruned the only copies.

**Cause.** Every check began by asking whether the network has an archive node. For a silent node, only `network.json` was consulted, and that recorded only the directory's own promotions.

**Fix.** Each observation stores the role that a host reports or, for a node without a host, that its peers report in `known_archives`. The checks also apply if any node knows an archive node that has not drained. A rollback of stopped nodes reads that from their disks.

**Second fix.** The first read only serving nodes, and the same tester lost blocks with `recover --destroyed` on a stalled chain: no survivor was promoted. Every answering node counts now. A lost node also gets a successor if a disk names it as an archive node, or if the network should have one and lists none.

**Cost.** An optional field in an agent's answer. A stopped node with an outdated list can make a rollback need `--force`.

**Tests.** `TestSilentArchiveThatAnotherDirectoryPromotedIsNotDrained`, `TestLostArchiveThatAnotherDirectoryPromotedGetsASuccessor` and `TestRollbackKeepsTheBlocksOfAnUnlistedArchive`.
