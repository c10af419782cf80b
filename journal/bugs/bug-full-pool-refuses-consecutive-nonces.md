# A pool full of waiting transfers refused consecutive nonces

Found by a model that looked for twins of [the backlog bug](bug-lookahead-counts-as-backlog.md).

**Symptom.** While nine accounts' waiting transfers filled the proposer's pool, a tenth account at its gap limit got one transfer a block: 42 of 200 consecutive nonces in 5 s.

**Cause.** Each nonce of such a run but the first is outside its window at the tip, and the pool refused it as one that might wait for ever.

**Fix.** A crowded pool records the keys that open no gap, and admits their neighbors past the limits on waiting transfers. The 200 now take 0.1 to 0.4 s.

**Cost.** Up to 32,768 recorded keys. A run that is spread over several nodes needed [a later fix](bug-full-pool-delays-spread-run.md).

**Test.** `TestPoolFullOfWaitingTransfersAdmitsConsecutiveNonces`. The refusals in `TestStepEndsWhenTheOwnPoolRefusesARunOfNonces` now come from a full inbox.
