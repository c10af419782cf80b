# `recover` dropped the blocks of an intact disk whose agent restarted

Found by the [system test](../system-test.md).

**Symptom.** The only intact disk had height 2,219. Its agent crashed while `recover --yes` read it, and was back 2 s later. The command counted the disk as lost, and began an epoch at height 171 from a drained node's blocks.

**Cause.** A failed call and a host that had been dead for hours both counted as a lost disk. Only the prompt, which `--yes` skips, told the operator.

**Fix.** No epoch starts if a disk is unread because a host that has answered during the command then failed. A repetition reads the disk, or finds the host silent from its start and counts it as lost.

**Test.** `TestNoEpochStartsAfterAHostHasFailedDuringTheRecovery`.
