# A balances file with an unnamed key column funded the wrong accounts

Suspected by a model that tested imports, and reproduced in a test.

**Symptom.** With the header `,balance`, which pandas writes for an index, the rows funded accounts 0, 1 and so on, whatever that column held.

**Cause.** The refusal of an unknown key column looked only at columns with a name.

**Fix.** A value in an unnamed column must equal the account that its row would fund. Otherwise the file is refused.

**Cost.** A file whose unnamed column counts from 1 needs that column named or removed.

**Test.** `TestUnnamedColumnOfBalancesMustCountFromZero`.
