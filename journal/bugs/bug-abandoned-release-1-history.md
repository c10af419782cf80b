# An abandoned history of release 1 is never quarantined

Found by a model that tested the [quarantine of foreign history](bug-foreign-history-served.md). It is open: `foreign-history-below-gap`. The quarantine of abandoned runs has since been undone for all releases.

**Symptom.** An archive node's `history/` came from an abandoned run, and release 1 had written the kept chain's blocks just above it. The node kept serving the abandoned blocks, also after a restart.

**Cause.** The backfill stores a version-1 block only after a replay from the genesis has checked its outcomes. The replay prefers stored blocks, follows the abandoned chain, and fails where that ends. So the gap never closes, and nothing proves the segments foreign.

**No fix was attempted.** The replay's error is no proof, since the block from the peer is not yet linked to the snapshot: a quarantine on that evidence could move valid data. A fix must follow the parent IDs down through the gap without storing the blocks.

**Test.** The expected failure `TestBackfillReplacesAbandonedBlocks`.
