# A `pandas.NA` as a payout's key took a nonce, and then raised an error

**Found by** a tester (a model).

**Symptom.** `pay_once` to an account of the genesis raised `TypeError`. Its nonce was stored and never sent, so it left a gap.

**Cause.** The store dropped a key that was no string, but the `Payer` then compared the caller's own value, which has no truth value.

**Fix.** `Payout` drops such a key when it is constructed, so every store gets the same value. The TypeScript store wrote one, such as a `Buffer`, into its record, for which Python computed another checksum. It drops it too. Both `Payer`s check every other field before it takes a nonce, and the Go SDK assigns none.

**Tests.** `test_missing_key_without_a_truth_value_is_paid`, and "a payout from untyped data leaves the nonce store readable".

A later tester (a model) found that a lone surrogate in a TypeScript key made a shared store unreadable for Python. The store now holds the key as UTF-8 encodes it.
