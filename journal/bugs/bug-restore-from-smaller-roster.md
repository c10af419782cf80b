# A backup from a smaller roster built its own chain

Found by a model that tested consensus and membership.

**How it showed.** A network grew from one validator to five, and the first was restored from a backup taken before that. It served at once from
the old height and accepted the rival of an accepted transfer. `status` listed five serving nodes.

**Cause.** Every start-up gate counted members of the roster on the node's own disk, where it was a quorum by itself. It never queried the other four,
and drew no conclusion from their queries.

**Fix.**

- Members that are all starting no longer confirm each other. The node first listens for a second, then compares its chain with the peers outside its roster, and waits while one is ahead.
- A query from outside the roster and beyond the horizon counts as a reported height. The disk gate stays closed while the node is far behind, so its witnesses come from the present roster.
- A node that [knows it is a copy](bug-restore-with-marks.md) waits for its bootstrap addresses without a timeout.
- A node that reached nobody keeps comparing. When most peers hold another block at a common height, it stores the `diverged` verdict. A stalled node makes the same comparison.

**A wrong guess.** The first version skipped the second of listening at height 0, to keep `up` fast. A backup taken right after `up` has height 0, and restored in place it forked as before.

**What is left.** A block-level restore of a whole old quorum that starts cut off from every peer cannot be told from an ordinary restart of that old network. It serves until its first contact.
The comparison also needs one height that both sides still store.

**Cost.** A start with no member running takes 1 s longer. No format or protocol changes.

**Tests.** `TestBackupOfASmallerRosterCatchesUpBeforeItAnswers`, `TestBackupThatRanAloneDivergesAtItsFirstContact` and `TestOnlyValidatorListensForPeersBeforeItServes` in `internal/node`;
`TestQueryFromBeyondTheHorizonKeepsTheDiskGateClosed` in `readiness`.
