# Two operators could lose history, or the quorum, together

The loss was found by a model that tested the operator's tools. The manual already admitted the stall.

**Symptom.** One operator drained n1, and that command was suspended for 2 s. Meanwhile the other drained the archive n0, whose role and
history went to n1. Both exited 0, and the first 46 blocks were gone. Likewise, two restarts could each count the other's node towards the quorum.

**Cause.** Reservations cover one directory. Only resyncs, and drains of nodes that already were archives, were announced on the hosts.

**Fix.** Every unforced drain, restart and resync, those of `churn` included, is announced and then checked on a new observation. An announced
node is no voter, holder or successor for anybody else. A leaver that has been promoted meanwhile hands over its role again. A hand-started
node has no host, so its drain is announced on all of them. Announcements expire, and a long suspension would have reopened the race, so the
host refuses an action whose announcement is over 2 minutes old.

**Cost.** On a network with agents, each batch of a restart and each turn of `churn` takes one more observation of the whole network.

**Tests.** In `internal/operator/cluster`: `TestTwoOperatorsDrainsKeepAnArchive`, `TestTwoOperatorsRestartsKeepTheQuorum` and
`TestHostRefusesADrainWhoseAnnouncementHasExpired`, which all hold one command between its decision and its action, and
`TestDrainOfAnUnmanagedNodeIsAnnouncedOnTheHosts`.
`TestLeaverPromotedBeforeItsAnnouncementGetsASuccessor` was [added later](../regression-tests.md).
