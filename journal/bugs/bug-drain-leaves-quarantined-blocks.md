# A drain right after a forced resync left the last copies in the quarantine

Found by the [system test](../system-test.md).

**Symptom.** A diverged archive node had the only copy of 60 shared blocks. `restart --resync --force` moved them to its quarantine, and a `drain` 0.4 s later succeeded. No node served them again.

**Cause.** The backfill restores such blocks a second after the node serves. The hand-over covered only the blocks that the history had by then, and `up` does not read a drained node's quarantine.

**Fix.** An archive node whose quarantine may fill a gap begins its hand-over after its first backfill attempt. If that attempt cannot prove the blocks, they still stay in the quarantine.

**Test.** `TestDrainingArchiveFirstRestoresTheBlocksOfItsQuarantine`.
