# A node on a narrow link downloaded one snapshot after another

Found by a model that tested release 4.

**Symptom.** On 4 Mbit/s, a node that lacked 2 MB of blocks downloaded three snapshots of 74 MB, and fell further behind.

**Cause.** It chose a snapshot by the number of skipped heights alone. Once a download took two intervals, a newer snapshot always qualified.

**Fix.** A peer's summary states the size of its snapshot and of its blocks above the asker's head. A node with a chain takes a snapshot only if that is smaller than the skipped blocks, each counted with 1 KiB for its import, or if no peer has them. It then needs a second one only if its link is slower than the chain.

**Cost.** Two more fields in a summary. Peers of release 4 state no sizes, so the old rule applies to a node that asks only those.

**Tests.** `TestLagDecidesBetweenBlocksAndSnapshot`.
