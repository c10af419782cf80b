# Two forked peers could mark a correct node as diverged

A lead from a model that read the fix for [backups of a smaller roster](bug-restore-from-smaller-roster.md). It was not shown on real processes.

**Cause.** A stalled node stored the `diverged` verdict if most of the peers that it reached had another block, even if it reached only two.

**Fix.** Those peers must also be as many as a quorum of the node's roster. With over nine peers, their number is estimated from the sample.

**Cost.** A forked node that reaches fewer peers gets its verdict only once it reaches more.

**Test.** `TestForkedPeersOutvoteANodeOnlyAsAQuorum` in `internal/node`.
