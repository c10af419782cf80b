# Other accounts' lookahead delayed a run that was spread over two nodes

Found by a model that tested the node. It is what remained of [the full pool's refusal of consecutive nonces](bug-full-pool-refuses-consecutive-nonces.md).

**Symptom.** Nine accounts at their gap limit each kept 2,000 transfers waiting ahead of a growing run. A tenth account at its gap limit sent 200 consecutive nonces, alternating
between two nodes. They took 9 to 17 s, against 0.2 s beside seven such accounts. Nothing was lost.

**Cause.** The lookahead of all accounts shared `maxPooledForLookahead`, in order of arrival. Past that limit, `admitToPool` took a nonce only after its neighbor, so it refused
each entry node's next nonce until the other node had sent again.

**Fix.** Past that limit, a transfer near an active run displaces a waiting one. A nonce's rank is the number of lower ones of its account that wait in the pool. The entry with the highest rank goes,
if that is over twice the new one's, so two accounts cannot displace each other in turn. Only an entry that is parked and outside its window at the tip can go, so the next block could not have held it.
Its sender still holds it, and sends it again as a lookahead or once it is usable.

**Rejected.** A share of the remaining room, without displacement, shrinks geometrically, so the delay would return with more accounts. A higher limit would take the room of ordinary accounts' overdue transfers.

**Failed attempt.** The first version discarded a candidate that was not parked yet. Beside 20 accounts, it then found none until its next ranking.

**Result.** In `scripts/faults/spread_run.py`, the 200 took 0.1 to 0.4 s beside 9, 16 and 24 accounts, and 1.4 s in one of 40 consecutive runs. Every displaced transfer was decided without a resubmission.

**Cost.** A full pool sorts its waiting transfers up to four times a second. A displaced transfer is verified again. Collectors reported displaced transfers as omitted until [a later fix](bug-displaced-transfer-reported-as-omitted.md).

**Tests.** `TestOtherAccountsLookaheadLeavesRoomForASpreadRun`, and `forward/displacement_test.go`.
