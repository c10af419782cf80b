# Where a replay starts on a replaced chain

**Problem.** A manifest and a results file had a height, balances and nonces, but named no chain. After a rollback, a resume paid 100 of 100 rows twice,
or had them all rejected, and `reconcile` missed 1,000 of 1,000. The nonces hold on every chain. The height and the balances do not.

Both files now have a position, and are used as before if a node proves it. A file of release 4 counts as proven while the chain is in epoch 0.

## Finding the start

| Option | Verdict |
| --- | --- |
| Scan from the last common block | A position does not say where two branches part: the manifest may come from a clone, or from an abandoned epoch |
| Write each new start into the manifest | One manifest serves the original and its clones, and copies of it go stale, so a search is needed anyway |
| Look up the rows' nonces, and start before the first row on the chain | Chosen. It keeps no state. The look-ups run at about 5,000 a second, and only for an unproven position |

## When to refuse

A chain that has a row has had a run that passed this check, so only the first resume needs it.

| Option | Verdict |
| --- | --- |
| Unless all balances and nonces are the manifest's | Lost generated load, or an unordered day that ends differently, would block the resume for good |
| Only if a row would get another outcome | Day 2 can pass, and then spend what the rest of day 1 needs |
| Also if any account lacks earlier nonces | Closes that, but lost generated load blocks again |
| Also if a named customer lacks earlier nonces | Chosen. Generated load never uses those accounts |

So days between unnamed accounts have only the check of their own outcomes. If one is resumed too early and takes an earlier day's funds, that day is refused or, with `--ordered`, exits 1.

The seeded test runs 12 seeds of three days with two replacements each. 400 seeds passed once. Its first version failed because a clone without any mapping needs `--decimals` for its next import, which is right.
