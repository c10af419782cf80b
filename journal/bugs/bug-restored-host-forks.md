# A restored host started its old roster by itself

Found by a model that tried to break the fix for [backups of a smaller roster](bug-restore-from-smaller-roster.md).

**How it showed.** An agent's directory was restored to the time when its node was the whole roster. The agent started the node, which accepted the rival of an accepted transfer in half of the runs, with all peers up.

**Cause.** The restored configuration had no bootstrap addresses, so only a second of listening protected the node. Its peers no longer polled that key.

**Fix.** The agent marks the starts that no command requested, with an environment variable that earlier releases ignore. After such a start, no timeout opens the disk gate of an unverified node.
It waits for a member with a checked disk, or for an operator's start, which brings the present addresses.

**Rejected.** Listening for longer only moves the race. Requiring some bootstrap address fails when two hosts that list each other are restored together.

**What is left.** A block-level restore leaves the log verified. `TestBlockLevelRestoreThatStartsCutOffAcceptsNoRival` is an expected failure of `block-level-restore`.
A node that is started by hand relies on the addresses that its operator gives it.

**Cost.** If all hosts of a network are restored from files, the nodes that the agents start wait until an operator restarts one.

**Tests.** `TestCopyOfTheOnlyValidatorWaitsForAnOperatorsStart` in `internal/node`, and `TestOnlySuperviseMarksAStartAsAutomatic` in `host`.
