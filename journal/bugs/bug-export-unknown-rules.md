# `ledger export` invented balances under a new rule version

Found by a model that tested verdicts and reports.

**Symptom.** Under the fee example of `docs/rules.md`, an export with `--height`, or one under load, exited 0 with balances that the chain never had.

**Cause.** It undoes the blocks between the requested height and that of each page of accounts, and did so by the amounts alone. `reconcile` reads balances in the same way.

**Fix.** It fails rather than undo an accepted transfer of a rule version above 2. Without `--height` it uses the lowest height of its pages, so a ledger of one page needs no undoing.

**Cost.** Under such a version, a height below the last accepted transfer cannot be exported, and a ledger of over 50,000 accounts needs a pause in the load.

**Test.** `TestTransfersOfAnUnknownRuleVersionAreNotUndone`.
