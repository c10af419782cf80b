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

The next tester found three more cases: a first run on a part of the trace, a record of kept nonces from a run that sent none, and a finished trace whose repetition reports paid rows as rejected.
They are `prefix`, `stale-record` and `finished-trace` of `scripts/faults/open_payments.py`.

**Third fix.** A sender that begins at its next nonce keeps all its nonces, as in release 2, unless that could fill a quarter of the nonce window. The three cases then pay each row once.
Beyond that limit the order is purely that of the rows, so a prefix has the numbering of the whole trace, and the check finds it. The first fix mixed both orders, which hid it.
The check now covers only senders beyond the limit, and no longer skips any: `kept.nonces` is gone.

Gaps cannot add up to an account's 16,384. No node reports them, so the limit assumes the worst: one for every two nonces below the trace's. Only four gaps a trace are exempt.
Keeping every such sender's nonces would have closed the rest, but brings back [the export that is never paid](bug-sparse-trace-nonces.md), whose first sender begins at 0.

**What is left.** If the first replay shifted the nonces, the second does not know from where, and pays again, as in release 2.
A record of the shifted ranges would refuse a correct retry of the nonces in a results file. Beyond the limit, a pruned outcome or another selection of rows is no evidence either.

**Cost.** A trace can leave gaps again, within the limit. It is read once more if a sender has over five nonces and needs no shift, or with `--keep-nonces`.
Beyond the limit, which any fifth gap exceeds from nonce 8,184 on, a trace needs its paid rows removed, and its look-ups can double.

**Test.** `renumbered_test.go` and `nonce_order_test.go`. The case with a shift in `TestKeepNoncesAfterACutReplayPaysNoRowTwice` is an expected failure.
