# A row without a nonce took the next day's kept nonce

Found by a model that tested rehearsals on real processes.

**Symptom.** Under `--keep-nonces`, day 2's payment of 500.00 was never made, and both replays and `reconcile` exited 0.

**Cause.** A row without a nonce got its sender's next one. A kept nonce that any other transfer had used counted as the trace's own double-spend.

**Fix.** Such rows are numbered in the range from 2^32. A kept nonce that has expired, or whose winner has a reference of these commands, counts as a lost payment. A manifest of version 1 keeps its numbering.

**Cost.** That sender has one gap. Its later kept nonces lie below its next nonce, so each is looked up first, and the search for renumbered rows reads the whole chain.

**Test.** `TestRowWithoutANonceLeavesTheNextKeptNonceUnused`, `TestKeptNonceThatAnotherCommandChoseIsLost`, `TestManifestOfVersion1KeepsItsAdjacentNonces`.
