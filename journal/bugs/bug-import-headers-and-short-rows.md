# Three more ways in which an import misread an export

Found by a model that tested the clients and imports.

**Symptom.** `trace import` exited 0 in each case.

- Below a second header with swapped columns, payments were reversed, if that header began with a byte-order mark or used other names, and `--where` left it out as a row.
- A file with `Amount (¥)` was added to a network of `Amount (€)`.
- An unquoted `1,234.50` became 1.00 if the other rows left out their last, empty field.

A model that compared imports with release 2 also found a wrong refusal: amounts in `$` beside a `fee_currency` of EUR.

**Cause.** A second header was recognized only by the exact names of the first. Names are compared without punctuation, so the sign was lost. A split number was suspected only in a row wider than the header. A fee's currency column was ignored only if its name also had "amount".

**Fix.** A byte-order mark is dropped from the start of any row. A row without a digit that has a column's own name in that column, or two names of columns, is a header. A sign or a final code in the amount's header is the currency of a file without a currency column, and `¢` there needs `--scale`. A number that may be split is refused if any row is shorter than its own. A fee's currency column is ignored, and so is one such as `original_currency` that contradicts the first amount's sign.

A model that tested the first version found that it refused plain files: its pattern also matched a comma inside the amount's own field, as in `12,50;rent`, and rows that a filter left out counted as short. It also found three of the header forms above still misread. The next tester found that the narrowed rule missed `to,from,value,state`, hence the two names. It also found that rows which a filter leaves out must count as short if they have an amount.

**Cost.** A file with rows of unequal length, whole amounts and a short number in the next, unread column is refused as ambiguous.

**Test.** `TestSecondHeaderIsRefusedAlsoIfAFilterLeavesItOut`, `TestCurrencyInTheAmountHeaderCounts`, `TestSplitAmountAmongShorterRowsIsRefused`, `TestUnambiguousRowsOfUnequalLengthAreImported`, `TestCentsInTheAmountHeaderNeedAScale` and `TestFeeCurrencyIsNotTheAmountsCurrency`.
