# A null receiver key damaged a nonce store

**Found by** a tester (a model). A JavaScript payout with `receiverKey: null`, as a database driver returns it, made every later call of every process fail with "the nonce store is damaged".

**Cause.** The writer computed the checksum from the caller's object, and the reader from the record. They differed for `null`, and for any other value that changes on its way through JSON.

**Fix.** The TypeScript store decodes the record with the reader's function before it appends it, and takes the checksum from that. A payout that cannot be read back is refused first.
The Python store had the like for a key of NaN, which it wrote as invalid JSON. It now stores only a key that is a string.

**Tests.** "a payout from untyped data leaves the nonce store readable", and `test_missing_key_of_a_data_frame_is_not_stored`.
