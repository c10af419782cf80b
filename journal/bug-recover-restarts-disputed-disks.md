# `recover` only restarts a network whose hosts were restored from images

Models that tested the operator's tools saw it twice on real processes.

**Symptom.** `recover` counts a quorum of intact disks, restarts the network, and times out. The restored nodes report that a peer "remembers votes that this disk lacks". `recover --force` resumes the network.

**Cause.** An image restores the high-water mark with the log, so the node keeps its key. `countIntactDisks` compares only keys with the roster. The peers' receipts of later votes, which keep those nodes from voting, are no part of a `Survey`.

**Fix.** None was tried. The survey could report the stored receipts, so that a disputed disk does not count as intact.

**Test.** The expected failure `TestRecoverResumesANetworkWhoseQuorumWasRestoredFromImages`, for the known issue `recover-restarts-disputed-disks`. It also checks that `--force` keeps a transfer that was accepted after the images were taken.
