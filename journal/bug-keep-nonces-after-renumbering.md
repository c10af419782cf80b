# `--keep-nonces` can pay a row of a cut replay again (open)

A model that reviewed the tools suspected it from the code, and another reproduced it on real processes.

**Symptom.** A trace has the nonces 1 and 0 of a new account. A replay that ends after the first row, and a second one with `--keep-nonces`, pay that row twice and the other never. Release 2 pays each once.

**Cause.** The first replay numbers the nonces in the order of the rows. Release 2 kept their order, so they stayed unchanged if they began at the account's next nonce and had no gap.

**Fix.** A sender whose nonces are its next ones already keeps them, within its four guaranteed gaps. The gaps of cut runs then do not add up, since the next run shifts those nonces.

**What is left.** Nonces with gaps, or far out of order, are still renumbered: keeping them brought [a hang](bug-ordered-replay-deadlock.md). The second replay has no record of the first. No message advises this sequence, and docs/payments.md says which repetition is safe.

**Cost.** None.

**Test.** `TestKeepNoncesAfterACutReplayPaysNoRowTwice`, whose case with five gaps is an expected failure.
