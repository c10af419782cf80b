# A repeated `replay --keep-nonces --double-spend` blamed its own rivals

It was the known issue repeated-kept-nonces-blame-own-rivals.

**How it showed.** On five nodes, the second and third replay of 400 rows with `--double-spend 0.2` exited 1: 34 and 35 payments "were not made, because another command or client used their nonces".

**Cause.** The seed chooses each rival's receiver. A rival that had won in the first run was therefore unknown to a run with another seed.

**Fix.** The replay already looks up its used nonces. If a rival is due for a row, and the nonce's transfer differs from the row only by a receiver that a seed could have drawn,
that transfer is sent as the rival. All three replays now exit 0.

**Limit.** Another client's transfer of exactly that form counts as the rival too. With another `--double-spend`, other rows get rivals, so the earlier winners are still reported.

**Tests.** `TestRepeatedKeptNoncesAcceptTheRivalsOfAnotherSeed` fails without the fix. `TestTransferOfAnotherAmountIsNoEarlierRival` shows that other transfers are still reported.
