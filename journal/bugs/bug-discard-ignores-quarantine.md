# `discard` ignored quarantined blocks and the logs of validators without an agent

Found by models that read [the guard](bug-discard-ignores-disks.md).

**Symptom.** An unforced `discard` gave up heights that a quarantined segment had intact, or that the log of a validator without an agent might have. All logs of a host shared 30 s, so a host with many nodes could need `--force`. And `up` copied no block of a drained node whose log had later blocks that no snapshot leads to.

**Cause.** The guard read only the logs of managed nodes. The search of a drained node's disk ended at its first error.

**Fix.** The guard reads each quarantine too, has 30 s for each node, and counts a log that it cannot read as unknown. The search goes on to the lower ranges.

**Cost.** `discard` needs `--force` beside a validator without an agent, and if a quarantine has an abandoned branch at those heights.

**Tests.** `TestDiscardAccountsForDisksThatServeNoBlock`, `TestDiscardDoesNotTakeAnUnreadLogForAnEmptyOne` and `TestLoggedBlocksThatCannotBeReplayedHideNoLowerHistory`. No test covers the timeout.
