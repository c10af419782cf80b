# The history check refused three safe changes of release

Models that tested the operator's tools found them after the fix for [rollbacks that prune history](bug-rollback-prunes-history.md). Each was repeated on real processes before and after this fix.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Behind agents of release 2, a stopped node could not be upgraded | Such an agent neither reads a disk's heights nor says whether a release prunes | A release with the SHA-256 of the running command is known to keep blocks. A serving archive node with the whole chain covers an unreadable disk |
| `recover` refused release 2 after the loss of the archive node | It checked before it promoted a successor | It promotes the holders of the only copies, survivors first |
| `up --to-release` refused to roll back a halted network or a diverged node | Only `restart` promoted the holders | All three commands call `ProtectHistory` |

**What is left.** Behind agents of release 2, a wholly stopped network moves only to the binary that runs the command. Nothing there tells any other binary from release 2, so that refusal is correct, and names its remedy.

**Cost.** The network may gain archive nodes, which `drain` removes. A command hashes its own binary once if an agent is of release 2.

**Tests.** `TestUpgradeBehindAnOlderAgentIsNotTakenForARollback`, `TestOwnBinaryIsRecognizedBehindAnOlderAgent`, `TestSurvivorsOfALostArchiveMayRecoverOnAnOlderRelease`, `TestRecoverMovesNoNodeToAReleaseThatPrunesItsOnlyCopies` and `TestUpRollsBackAHolderFromWhichNoArchiveCanBackfill`.
