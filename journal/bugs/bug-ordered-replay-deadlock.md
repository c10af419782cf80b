# `replay --ordered` hung on a trace with random nonces

Found by a model that tested the clients and imports.

**Symptom.** One sender had 80,000 rows with random nonces, and one of them lacked funds. 52,000 payments were never made, and the lease then blocked `transfer` on all of the trace's accounts. Without the overdraft, transfers took up to 23 s.

**Cause.** The [shift of nonces](bug-sparse-trace-nonces.md) kept their order of size, so the rows opened over 16,384 gaps. Further rows waited for nonces of later ones, which `--ordered` held back until the earlier ones were answered.

**Fix.** A sender's nonces follow the order of its rows. Equal nonces still map to equal ones.

The first fix kept the order of size up to 1,024 gaps, so that a trace could test nonces that arrive slightly out of order. A model that tested it found that each run which ended early left those gaps open for good, and the 17th stayed pending. Any bound above 0 leaks in that way.

**Cost.** The replay keeps a map entry for each reassigned nonce. A trace that tests the order of nonces needs `--keep-nonces`.

**Test.** `TestRandomNoncesOpenNoGapAndKeepTheirConflicts` and `TestCutTraceLeavesNoGap`.
