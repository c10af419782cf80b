# One flipped bit of the index crashed an archive at each start

Found by a model that tested release 4.

**Symptom.** With a flipped bit in a table's format field, the node panicked at every start.

**Cause.** No checksum covers that field in Pebble's table format 5, so Pebble read columnar blocks as rows.

**Fix.** Each open of a table checks the field, and another value is damage, which rebuilds the index. Recovering from the panic would miss a compaction's goroutine. Format 6 has a checksum, but existing tables would stay exposed, or need a rebuild from the stores.

**Cost.** One small read for each opened table.

**Tests.** `TestTableWithAFlippedFormatIsRefused`.
