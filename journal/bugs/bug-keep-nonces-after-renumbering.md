# `--keep-nonces` can pay a row of a cut replay again (open)

A model that reviewed the tools suspected it from the code, and another reproduced it on real processes.

**Symptom.** A trace has the nonces 1 and 0 of a new account. A replay that ends after the first row, and a second one with `--keep-nonces`, pay that row twice and the other never. Release 2 pays each once.

**Cause.** The first replay numbers the nonces in the order of the rows. Release 2 kept their order, so they stayed unchanged if they began at the account's next nonce and had no gap.

**Fix.** A sender whose nonces are its next ones already keeps them, within its four guaranteed gaps. The gaps of cut runs then do not add up, since the next run shifts those nonces.

**Second fix.** Nonces with gaps, or far out of order, are still renumbered. With the nonces 0, 5 and 9, real processes paid the second row twice, and release 2 paid it once.
`--keep-nonces` now renumbers each sender's rows from its lowest nonce, as the first replay did, and looks up the resulting payments that are not in the trace. If one is accepted, it sends nothing.
The evidence is the chain, so this also works from another directory.

- The first draft checked only rows whose own nonce was unused. Three equal payments with the nonces 0, 2 and 4 defeat that, because the third takes the second's nonce.
- We did not keep more gaps: that brought [a hang](bug-ordered-replay-deadlock.md), and any bound only moves the case.
- We [do not resume the first run's numbering](bug-keep-nonces-resumes-another-clients-payment.md): another client's equal payment would silently replace a row.

**What is left.** If the first replay shifted the nonces, the second does not know from where, and pays again, as in release 2. A pruned outcome is no evidence either.
The next tester added three cases: a first run on a part of the trace, a record of kept nonces from a run that sent none, and a finished trace whose repetition reports paid rows as rejected.

**Cost.** Release 2 finishes a trace whose nonces have gaps, while this release needs its paid rows removed.
Continuing a trace reads it once or twice more, and can double the look-ups if its nonces have gaps or are far out of order.

**Test.** `TestKeepNoncesRefusesRowsThatWerePaidUnderOtherNonces`, `TestKeepNoncesFinishesItsOwnCutReplay`, and `TestKeepNoncesAfterACutReplayPaysNoRowTwice`, whose case with a shift is an expected failure. So is `TestKeepNoncesFindsEveryRenumberedRow`.

**A third attempt, undone.** 79f3563 let a sender that begins at its next nonce keep all its nonces, as release 2 does, up to a quarter of the nonce window. The cases of [payments.py](../payment-identity.md) then paid each row once.
The next tester found three bugs in it, each of which release 2 has too:

- The limit counted one trace, so four plain replays used up the network's shared gaps for good. A fifth left 83 of 600 rows pending.
- A kept nonce of 2^32 merged with a concurrent `transfer`, so one of two payments was lost with exit 0. A kept 2^64-1 blocked its account.
- After a plain replay of the nonces 2 and 4, `--keep-nonces` on 2, 4, 0 and 6 paid both twice.

The first two need no flag, and no node reports the gaps that a correct limit would need. The old bug needs a change of flag between two runs, so we kept that one.
