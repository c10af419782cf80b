# Other accounts' lookahead delays a run that is spread over two nodes (open)

Found by a model that tested the node. It is what remains of [the full pool's refusal of consecutive nonces](bug-full-pool-refuses-consecutive-nonces.md).

**Symptom.** Nine accounts at their gap limit each kept 2,000 transfers waiting ahead of a growing run. A tenth account at its gap limit sent 200 consecutive nonces, alternating
between two nodes. They took 9 to 17 s, against 0.2 s beside seven such accounts. Nothing was lost.

**Cause.** The lookahead of all accounts shares `maxPooledForLookahead`, in order of arrival. Past that limit, `admitToPool` takes a nonce only after its neighbor, so it refuses
each entry node's next nonce until the other node has sent again.

**Why it is open.** No fix was tried. Earlier changes to this admission caused a hang and other regressions, and no time was left to test another one.

**Design.** Give the lookahead a share for each account, as `mempool.Queue.HasRoom` does: admit a key near an active run only while its account holds less than a multiple of the room
left below `maxPooledForLookahead`. Then some room always remains for an account that holds little. Three things need care:

- The first accounts keep what they took, so the share shrinks geometrically and the delay returns with more accounts. Removing it needs eviction, which must not look like an omission to the
  node that got the acknowledgement.
- One account alone must still get its whole lookahead of up to 3,071 nonces, also when other waiting transfers have filled the pool to `maxPooledForWaiting`.
- `CountAccountEntries` does not count the unverified inbox, so one batch could exceed the share.

Raising the limit instead would take the room that keeps overdue transfers of ordinary accounts admissible.

**Test.** `TestOtherAccountsLookaheadLeavesRoomForASpreadRun`, an expected failure: the next block holds 2 of the 200 nonces, and all 200 beside seven accounts.
