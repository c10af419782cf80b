# A repeated `account open` opened and funded two accounts

Found by a model that tested the clients on real processes.

**Symptom.** The command timed out beside a replay, and was repeated after it. Both openings were accepted.

**Cause.** Beside a load, the first one had nonce 2^32. The repetition closed no nonce during a load, and afterwards none that would open a gap.

**Fix.** The abandoned nonce of a single transfer is always closed. The search for an earlier change now follows each choice of a nonce, so a concurrent opening is either found or competes for it.

**Cost.** Closing that nonce opens the gap that the transfer would have opened. [A later fix](bug-opening-repeated-in-another-directory.md) covers other directories.

**Test.** `TestOpeningThatIsRepeatedDuringOrAfterALoadOpensOneAccount`.
