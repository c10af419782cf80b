# A slow witness does not stop a restored quorum

Found by a model that tested the disk gate on real processes. **It is open**, as part of `block-level-restore`.

**How it showed.** The files of five of six nodes were restored in place. The sixth ran behind 700 ms of one-way delay. The chain forked in three of three runs, although the docs said that a reachable witness prevents that. The fault model covers a tenth of the roster only.

**Cause.** The disk gate does not wait for a suspected member, and waits at most 2 s for any other. From ten members on, a majority or 11 answers end it.

**Why it stays.** Until its first answer, a slow witness looks like a stopped one, and the restored nodes look like nodes after a power loss. Those must resume without a stopped fifth.
So any gate has a timeout, and a slower witness defeats it. A longer one would only move the threshold, and delay every restart beside a stopped node. We did not try one. The docs now state the limit.

**Test.** `TestBlockLevelRestoreDoesNotForkBesideSlowWitnesses` is an expected failure.
