# A hung snapshot volume stalled the chain

Found by a model that tested release 4 with a frozen file system.

**Symptom.** With one node's `snapshots/` frozen and another of five stopped, the chain stood still for 21 s. The node reported `serving`, without a warning.

**Cause.** One goroutine hashed and wrote the snapshots. A node cannot vote on the block that carries a hash before it has computed that hash.

**Fix.** Hashing has a goroutine of its own. At most one snapshot waits for the writer, and a newer one replaces it. A write without progress for 5 s causes a warning. The node stays `serving`, since it votes and answers.

**Cost.** The log grows for as long as the volume hangs, as it does when that is full.

**Tests.** `TestHungSnapshotWriteDelaysNoVote`.
