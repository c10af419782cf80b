# A recovery counts another network's blocks as dropped

Found by a model that tested the [quarantine of foreign history](bug-foreign-history-served.md). Open: `foreign-history-counted-as-dropped`.

**Symptom.** A stopped node's `history/` was replaced with a longer one from another network. After `recover --force`, `audit` failed P1 for 2,846 dropped blocks, although the network's own chain was complete.

**Cause.** Only a node's start calls `QuarantineForeign`. `TakeSurvey` takes `StoredHeight` from the history's highest header, whatever its genesis. `classifyDroppedBlocks` then lists the node as truncated, and `countDroppedBlocks` records the excess in the event that `audit` reads. The count is right if `recover` happens to start that node in its search for running validators.

**Not fixed.** No fix was tried: no block is lost, and `StoredHeight` also decides which disks a recovery merges or refuses. Calling `QuarantineForeign` before the survey might fix it for disks with a snapshot.

**Test.** The expected failure `TestForeignHistoryIsNotCountedAsDroppedBlocks`.
