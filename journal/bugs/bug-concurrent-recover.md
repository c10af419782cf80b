# Concurrent recoveries wrote rival epochs, and `down` did not cancel one

**Found by** a model that tested restores.

**Symptom.** Three simultaneous `recover` commands gave survivors different blocks for one height. A `recover` that waited at its prompt started every node after `down` had returned.

**Cause.** `recover` was not a registered command. A second one could plan from disks that the first was about to change.

**Fix.** It registers as the directory's only recovery, holds all nodes from its first reading to its last write, and ends when another command's `down` cancels it.
Operators in different directories meet at the survivors: each accepts one announcement for an epoch, only if its head is still the one that was read, and then refuses the blocks of any lower epoch.

**Cost.** A second `recover` fails at once, and commands that start nodes wait while one is at its prompt. Each survivor's disk is read once more.

**Tests.** `TestRecoveryIsExclusiveAndOnlyAnotherCommandsDownCancelsIt`, `TestNodeTakesOneAnnouncementForEachEpoch`.
`TestRecoverRefusesBesideAnotherRecovery` was [added later](../regression-tests.md).
