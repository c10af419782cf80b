# A node served reads from a snapshot that it could not check

Found by the model that made the first fix, which left it open.

**Symptom.** A node whose history had a gap, and which no peer helped within 2 s, served from its newest snapshot before any block carried its hash. After a rollback that snapshot could be [wrong](bug-wrong-snapshot-after-rollback.md).

**Cause.** Waiting without an engine would stall a chain that needs this vote, so the node did not wait at all.

**Fix.** It votes, but stays `catching_up` until it has accepted the block with that hash. With a wrong snapshot it rejects that block.

**Cost.** In that case, reads wait for up to twice `--depth` blocks: 64 s on an idle chain.

**Still open.** `recover` builds on such a snapshot, a drained node's included, if the disk that has the longest chain also lacks a block since the previous snapshot. No block that could check it exists yet, and refusing would drop accepted transfers.
`TestWrongSnapshotOfADrainedNodeIsComputedAgain` shows that as an expected failure.

**Tests.** `TestUncheckedSnapshotServesNoReadsUntilABlockProvesIt`.
