# `--ordered` sent rows early under a fee

Found by a model that tested rehearsals on real processes.

**Symptom.** Under a fee of 1, a quarter of 1,000 funded rows overtook their credits and were rejected, with status 0.

**Cause.** A row counted as funded by its amount alone.

**Fix.** Once a node reports a rule version above 2, a row waits for all earlier rows from or to its sender, and from its receiver. A row that only fees could fund is a barrier for all rows, and so are its account's later rows if it is accepted.

**Cost.** One sender's rows then go one at a time, and each expected overdraft costs about two latencies. [A later fix](bug-ordered-replay-misses-fee-income.md) covers the account that collects the fees.

**Test.** `TestGateGivesSequentialOutcomesInAnyOrder`, which now draws a fee.
