# Look-ups of pruned transfers had no budget

Found by a model that tested the limits, on real processes.

**Symptom.** Beside 15,000 new transfers a second, one client resent 500 a second that only the archive node still held. Then 62,059 of 375,000 new transfers took over 2 s, and the slowest 8 s.

**Cause.** Each look-up made the archive send a whole block, and the asking node decode it. No limit on CPU time or bytes applied to either.

**Fix.** Both sides work within the budget of local look-ups and a byte rate, and an asking node backs off from a busy peer. A proof of 9 KB usually replaces the block. [lookup-proofs](../lookup-proofs.md) has the design. The same run now has no late transfer, and the slowest takes 0.36 s.

**Cost.** Each validator hashes 38 bytes of each accepted transfer, and keeps under 5 MB of digests. Look-ups beyond the budget wait, and then get 429 or 503. Requests and replies have one more optional field each.

**Tests.** `lookup_budget_test.go` and `use_proof_test.go` in `internal/node/statesync`.
