# `FileNonceStore` skipped records, and paid twice

Found by a model that tested the SDKs. Another found the flipped bit by review.

**Symptom.** After an exception during the first read of a large store, or with one flipped bit, a repeated payout got another nonce. It was paid twice, or reported as `rejected` although it was paid.

**Cause.** A nonce is a record's ordinal. The read offset advanced before the records were parsed, and any line that did not parse counted as torn.

**Fix.** The offset passes a record only after it is added, and adding one again has no effect. A line is skipped only if a crash can leave it. A new record has a checksum of itself and of all records that were durable before it. [nonce-store-checksums.md](../nonce-store-checksums.md) has the options and the limits.

**Cost.** About 45 bytes for each record, and one more sync when a process first appends. A damaged store stops its payouts until the record is rewritten.

**Test.** `sdk/nonce_stores_test.go`, and `test_exception_at_any_line_changes_no_nonce`.
