# A replay across `recover` left new rows out of its latency

A model that reviewed the tools suspected it from the code, and another reproduced it on real processes.

**Symptom.** `recover --force` dropped blocks during a trace of 1,300 distinct rows. The replay called 818 of them retries, among them all that had waited for the recovery, and reported a maximum of 405 ms.

**Cause.** A row counted as a retry if its height was at most that of an earlier answer, and the new epoch's heights were lower.

**Fix.** A row to which the replay gave an unused nonce is new at any height.

**Cost.** None. Rows with `--keep-nonces` are still judged by their height, since their own client may have sent them first.

**Test.** `TestNewRowBelowTheKnownHeightIsNoRetry`.
