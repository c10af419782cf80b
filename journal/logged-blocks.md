# Blocks that only a log holds

**Problem.** The log is synced before an answer, and the history later. A start replays the log, so for a node that
starts again the difference never shows. The system test found a drained node whose last block was in its log only: `up` copied from
histories, and left that height lost. Reading the code gave the whole kind. Every offline decision took "the history" for "the disk":

| Disk | What went wrong |
| --- | --- |
| Drained, or a superseded copy | `up` and `adopt-history` did not copy its logged blocks, and `discard` gave them up without `--force` |
| Any that is deleted or resynced | The check for a last copy did not count them |
| Its log was quarantined at a start | Only `recover` read that log. A node that rejoined took a snapshot, and then no state could execute the blocks |
| Its history was damaged below the snapshot | The log still had the blocks, but a start replays only those above the snapshot |

**Options.**

- *Sync the history before a drain ends.* That closes one case: a kill, a power loss and a replaced machine remain.
- *Teach each reader to read the log.* A log has no outcomes, so the head, the anchors, the proofs and the copy would each need an execution.
- *Execute the logged blocks into the history, and keep one reader.* Chosen. `RestoreLoggedBlocks` is what a start would have done.

**Rules.**

- `wal` has one definition of a log's blocks: the intact ones that it accepts, with their ancestors, or those of the quarantined logs if it
  accepts none. The checks before a deletion or a discard count both, without an execution.
- The header commits to the outcomes, so any release may execute, and a faulty one stores nothing. The host tries its own
  process, and then each release, since a drained node's release may be removed and the agent may lack a user's rule version.
- Version-1 headers do not commit to outcomes. A first version restored those too, and filled the gap of an upgrade test with unchecked blocks. They are left out.
- Execution begins at a snapshot, or at the genesis if the log has block 1. So it is bounded by the log, not by an archive.

**A start below the oldest snapshot.** At first a start also executed from the genesis, which only a young chain's log allows. Two end-to-end tests emulate pruning
or a loss by deleting the history of such a chain, and got their blocks back. A start with an intact log now restores only between its snapshots, as it does
on every older chain. `TestBlocksBelowAGapAreAdoptedFromADrainedNodeAndBackedUp` also deletes the drained node's log, since `discard` rightly refused its blocks.

**Blocks that cannot be restored.** A model that had not written this tested the remaining cases. Each was reported as missing, but in three an unforced `discard`
succeeded, which allows the deletion of the node:

| The only copy is | Unforced `discard` before |
| --- | --- |
| Of rule version 1, in a drained node's log | Succeeded: the replay omitted the blocks without an error |
| In a drained node's log, below every snapshot | Refused |
| In an active node's log, below its oldest snapshot | Succeeded: it asked only drained disks |
| In a quarantined log, beside a new log | Succeeded. The check before a deletion did not count that log either |

`discard` had asked whether the blocks can be restored. It now also asks whether any managed node's log has them, with the function that the deletion uses, and that
function always includes the quarantine. The cost is a refusal for blocks that nothing can serve: 5 of 9 discards in twelve seeds of the [data-loss test](random-data-loss.md) needed `--force`.
If the log begins at block 1, draining the node lets `up` restore them (`TestBlocksThatOnlyTheLogsOfActiveNodesHoldReturnAfterADrain`).
`TestLoggedBlocksThatCannotBeRestoredAreGivenUpOnlyWithForce` has the four cases. A running node still prunes its log below its snapshot, even if a fault has since destroyed every history's copy. `status` reports those heights.

**Not covered.** A block that the disk only verified, and never accepted, does not count as its copy; `recover` still uses those. A logged block
below every snapshot cannot be executed: it blocks an unforced deletion until `discard --force`. The fallback to another release has no test.

**Tests.** `TestCopyFromADrainedNodeIncludesTheBlocksOfItsLog` now runs `up`, and fails with the replay disabled.
`TestUpArchivesTheBlocksThatOnlyTheLogOfADrainedNodeHolds`, `TestBlocksThatOnlyALogHoldsAreNeitherDeletedNorDiscarded`, and the two in `node/logged_blocks_test.go`.
