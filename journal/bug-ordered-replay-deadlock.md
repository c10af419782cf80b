# `replay --ordered` hung on a trace with random nonces

Found by a model that tested the clients and imports.

**Symptom.** One sender had 80,000 rows with random nonces, and one of them lacked funds. 52,000 payments were never made, and the lease then blocked `transfer` on all of the trace's accounts. Without the overdraft, transfers took up to 23 s.

**Cause.** The [shift of nonces](bug-sparse-trace-nonces.md) kept their order of size, so the rows opened over 16,384 gaps. Further rows waited for nonces of later ones, which `--ordered` held back until the earlier ones were answered.

**Fix.** The order of size is kept only up to 1,024 borrowed gaps in all. A sender that needs more takes its lowest free nonces in schedule order. Equal nonces still map to equal ones.

Schedule order for every trace would be simpler, but a trace may test nonces that arrive slightly out of order.

**Cost.** The replay keeps a map entry for each reassigned nonce.

**Test.** `TestRandomNoncesOpenFewGapsAndKeepTheirConflicts`.
