# A node served reads from a snapshot that it could not check

Found by the model that made the first fix, which left it open.

**Symptom.** A node whose history had a gap, and which no peer helped within 2 s, served from its newest snapshot before any block carried its hash. After a rollback that snapshot could be [wrong](bug-wrong-snapshot-after-rollback.md).

**Cause.** Waiting without an engine would stall a chain that needs this vote, so the node did not wait at all.

**Fix.** It votes, but stays `catching_up` until it has accepted the block with that hash. With a wrong snapshot it rejects that block.

**Cost.** In that case, reads wait for up to twice `--depth` blocks: 64 s on an idle chain.

**In `recover`.** It also built on such a snapshot, if the disk with the longest chain lacked a block since the previous one.
[A later fix](bug-recover-unprovable-snapshot.md) ended that.

**Tests.** `TestUncheckedSnapshotServesNoReadsUntilABlockProvesIt`.
