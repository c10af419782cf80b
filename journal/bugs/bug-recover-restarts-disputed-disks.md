# `recover` only restarts a network whose hosts were restored from images

Models that tested the operator's tools saw it twice on real processes.

**Symptom.** `recover` counts a quorum of intact disks, restarts the network, and times out. The restored nodes report that a peer "remembers votes that this disk lacks". `recover --force` resumes the network.

**Cause.** An image restores the high-water mark with the log, so the node keeps its key. `countIntactDisks` compares only keys with the roster. The peers' receipts of later votes, which keep those nodes from voting, are no part of a `Survey`.

**Failed attempt.** A `Survey` reported the vote sequences of the log and of the stored receipts, and an unforced `recover` began an epoch if the undisputed disks were no quorum. A model that tested this change forked the chain with it in two ways, each twice on real processes: beside a serving quorum that another directory had added, and beside a listed quorum on silent hosts. Both ended with two accepted transfers for one nonce. `IntactCount` and `intactKeys` still included the disputed disks, so `mayMissValidators` skipped the search for running validators, and `checkPlan` skipped its refusal. The change was undone, since the stall loses nothing. Leaving the disputed disks out of both was not tried. `--force` [had the same flaw](bug-forced-recover-beside-later-quorum.md).

**Test.** The expected failure `TestRecoverResumesANetworkWhoseQuorumWasRestoredFromImages`, for the known issue `recover-restarts-disputed-disks`. It also checks that `--force` keeps a transfer that was accepted after the images were taken. `TestRecoverOfDisputedDisksStartsNoEpochBesideARunningQuorum` covers the first fork.
