# `--keep-nonces` can pay a row of a cut replay again (open)

A model that reviewed the tools suspected it from the code, and another reproduced it on real processes.

**Symptom.** A trace has the nonces 1 and 0 of a new account. A replay that ends after the first row, and a second one with `--keep-nonces`, pay that row twice and the other never. Release 2 pays each once.

**Cause.** The first replay numbers the nonces in the order of the rows. Release 2 kept their order, so they stayed unchanged if they began at the account's next nonce and had no gap.

**Fix.** None was tried. The second replay has no record of the first, and the old order brings back the gaps that cut replays leave. No message advises this sequence, and docs/payments.md now says how to finish a replay. Left to try: keep the nonces of a sender who needs no shift and at most four gaps.

**Cost.** None.

**Test.** The expected failure `TestKeepNoncesAfterACutReplayPaysNoRowTwice`.
