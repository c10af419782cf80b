# An import merged pence with pounds, misread compact dates, and overwrote its mapping

Found by a model that tested the operator's commands. Release 2 has all three.

**Symptom.** `trace import` exited 0 in each case.

- Rows of `2.50,GBP` and `250,GBp` added up to 252.50.
- The times `2024013109` and `2024013110` were 1 s apart, instead of an hour.
- `--output DIR/customers.json` replaced the mapping that numbers every earlier trace.

**Cause.** Currencies were compared without letter case. Any number of ten digits was a Unix time. The outputs were compared only with the export and each other.

**Fix.** `GBp`, `ILs`, `USd` and `ZAr` are currencies of their own, in exports and in a balances file's currency column, unless `--scale` converts them to the major unit.
A file whose times are all valid as `YYYYMMDDHH` or `YYMMDDHHMM` needs `--time-unit s`. Neither output may be the mapping.

Refusing `GBp` outright, like `¢`, would have refused two correct uses: a network that is all in pence, and a file in pence with `--scale 2`.
An output still replaces any other file that it names, as those of `ledger export` and `replay --results` do.

**Second fix.** A model that tested this found that `--scale 2` still read `300,GBP` beside pence as 3.00. Such a file is now refused.
It also found two needless refusals that the first fix had caused: a scaled import relabelled a network in pence as `GBP`, and a balances file in minor units could not name `GBp`.

**Third fix.** The next tester found that the second refused pence beside a column `account_currency` of `GBP`, and took `GBp` for the minor unit of a network with four decimals.
Units are now compared within each column, and such balances need two decimals (`TestScaledPenceMayHaveAnAccountCurrencyOfPounds`, `TestBalancesInPenceNeedTwoDecimals`).

**Cost.** Unix times from June 2032 on need `--time-unit s` if every one is also such a date. `--currency GBP` no longer selects unscaled rows in `GBp`.
An earlier mapping has `GBp` for a first file in pence that was scaled, and `GBP` for an unscaled `Amount (GBp)`. The next unscaled file in the network's real unit is then refused until `currency` in `customers.json` is corrected.

**Test.** `TestMinorUnitCodeIsAnotherCurrency`, `TestCompactDatesAreNotReadAsUnixTimes` and `TestOutputCannotReplaceTheMapping`. `TestScaleDoesNotMergePenceWithPounds` covers the second fix. `TestPenceImportAloneOrWithAScale` and `TestScaledPenceImportKeepsLaterFilesValid` cover the correct uses.
