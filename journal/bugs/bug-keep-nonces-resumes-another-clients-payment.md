# `--keep-nonces` took another client's payment for a row

Found by a model that tested [an earlier fix](bug-keep-nonces-refuses-unpaid-rows.md), which caused it.

**Symptom.** After one unrelated equal transfer, the only replay of a trace changed five rows' nonces, omitted one payment, and reported every row as accepted. In a second case, a renumbered row that lacked funds went unnoticed, and left another row unpaid.

**Cause.** One equal payment counted as proof of an earlier replay, whose numbering was then continued. The search also ignored `insufficient_funds`, which uses a nonce.

**Fix.** The continuation is removed, because the chain cannot show whose payment it is. Such evidence now only refuses the replay. It includes `insufficient_funds`.

**Cost.** A renumbered trace with over four gaps is refused again: `keep-nonces-refuses-sparse-trace`.

**Test.** `TestKeepNoncesTakesNoOtherClientsPaymentForARow`, and the case of account 5 in `TestKeepNoncesRefusesRowsThatWerePaidUnderOtherNonces`.
