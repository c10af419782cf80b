# `audit` took its reference chain from an ended epoch

Suspected by a model that read the code, and reproduced by another on real processes.

**Symptom.** Another operator's directory ran `recover` without one node. This directory then got an answer in the new epoch. With only the stalled node of the old epoch answering, `audit` replayed that node's blocks as the network's chain.

**Cause.** `audit` read only the announced epoch, and not that of earlier answers, as `transfer` and `replay` do.

**Fix.** It uses `ReadMinEpoch` too. The probes of `--follow` need no such filter, by reading: each has a new random nonce, which a stalled node cannot decide.

**Cost.** None.

**Test.** `TestAuditUsesTheEpochOfEarlierAnswers`.
