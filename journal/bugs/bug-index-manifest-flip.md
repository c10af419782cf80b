# One flipped bit of the index's MANIFEST crashed an archive at each start

Found by a model that tested the fix of [the flipped table format](bug-index-format-flip.md). Release 4 has it too.

**Symptom.** With a flipped bit in the MANIFEST's second record, a compaction panicked with `invariant violation: ... out of order`, at every start.

**Cause.** Pebble takes an invalid record for the end of the file, and the first record lists tables without the last sequence number. Their entries were invisible, so the node indexed the same heights again, with the same numbers.

**Fix.** `Open` requires each table's sequence numbers to be below the next one, before any compaction. Anything else is damage, which rebuilds the index. Refusing every invalid record would also rebuild it after a torn last write, and would miss a truncation between records.

**Cost.** One pass over the tables' metadata in memory at each open.

**Tests.** `TestIndexWithADamagedManifestIsRefusedOrCanBeCompleted`.
