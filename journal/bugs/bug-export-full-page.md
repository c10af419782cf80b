# `ledger export` refused exactly 50,000 accounts

Suspected by a model that tested the audit's fixes, and reproduced by the model that fixed it.

**Symptom.** Under rule version 3 and load, 8 of 150 exports failed.

**Cause.** A multiple of the page size got one page height too many. Its zero made the command use the height of its earlier probe, and undo blocks whose rules it lacks.

**Fix.** The number of pages is rounded up.

**Cost.** None.

**Test.** `TestOneFullPageOfAccountsIsReadAtItsOwnHeight`.
