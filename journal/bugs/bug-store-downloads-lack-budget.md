# Downloads from a store had no budget

Found by a model, by reading. It was not shown on real processes.

**Symptom.** Each of 64 look-ups could download a block from a history store at once, and each of 1,024 statements 16 blocks. With a silent store, peers' look-ups could take all 16 served calls of an archive.

**Cause.** A slow store must hold no turn of a CPU budget, and no other limit applied.

**Fix.** Look-ups and statements share 24 MiB of downloaded blocks, and 64 MiB/s. A look-up searches a cached block within its turn. At most eight look-ups of peers wait for a store.

**Cost.** A look-up or a statement that has waited 2 s for that budget gets 503. An archive answers about 43 look-ups a second in different full blocks of a store.

**Tests.** `TestLookupsAndStatementsDownloadWithinTheBudget`, `TestFewLookupsOfPeersWaitForAStore`.
