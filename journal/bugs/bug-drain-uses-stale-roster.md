# Open: the drain of a connected node with a full disk does not finish

Found by a model that tested [the fix that caused it](bug-drain-drops-pending-behind-full-disk.md). It is the known issue `drain-waits-behind-stale-roster`.

**Symptom.** A drain of five of six nodes times out. One of them has a full disk and pending transfers.

**Cause.** That node's roster stays at six members, of which under half are live, so it counts as cut off.

**Failed attempt.** Its live count, without itself and other non-members, was compared with the current roster. On real processes the drain still timed out: the node reported a live count of 1, which does not show that it reaches a peer. Without the subtraction, an isolated node would count as connected to a roster of one or two, and its pending transfers would be dropped. That is worse than the wait, so neither change was kept, and the earlier fix stays. A fix needs other evidence that the node has forwarded its transfers.

**Test.** `TestConnectedLeaverWithAStaleRosterIsRetired`, an expected failure on the observed status. It needs that evidence added once a status has it.

**A second cause.** A timeout of 20 s later replaced the test for being connected, but `open_drains.py --case full-disk-stale-roster` still timed out, 3 of 3 times. A node that is far behind cannot request its leave, and no eviction leaves fewer than three validators. The roster thus stays at three, and the other leaver cannot go without costing the quorum. Such a node now requests its leave at the height that its peers report, from every live member, since it does not know the proposer (`TestDrainToOneValidatorEndsIfALeaverHasAFullDisk`).

**The timeout's start.** It first began at the eviction, so `--case narrow-link` needed 60 s plus 20 s, and missed its limit of 75 s. It now begins when the drain first sees the node behind, and that case passes (one run).
