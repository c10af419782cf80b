# `recover` only restarts a network whose hosts were restored from images

Models that tested the operator's tools saw it twice on real processes.

**Symptom.** `recover` counts a quorum of intact disks, restarts the network, and times out. The restored nodes report that a peer "remembers votes that this disk lacks". `recover --force` resumes the network.

**Cause.** An image restores the high-water mark with the log, so the node keeps its key. `countIntactDisks` compares only keys with the roster. The peers' receipts of later votes, which keep those nodes from voting, were no part of a `Survey`.

**Fix.** A `Survey` has the log's vote sequence, and those of the stored receipts. If the undisputed disks are no quorum, `recover` names the disputed ones, and begins an epoch as `--force` would, after the same prompt.

**Cost.** A survey grows by one entry for each peer that the node has heard. Older agents report no sequences, so their nodes still need `--force`. Fourteen recoveries after a kill under load found a quorum of undisputed disks, and only restarted the network.

**Test.** `TestRecoverResumesANetworkWhoseQuorumWasRestoredFromImages`. It also checks that intact disks begin no epoch, and that a transfer which was accepted after the images were taken is kept.
