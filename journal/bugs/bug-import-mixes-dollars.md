# The import took one dollar for another

Found by a model that tested imports and verdicts.

**Symptom.** After a file whose currency column had `USD`, amounts such as `S$5` were imported as US dollars. So were `A$` for `CAD`, and `R$` for `ARS`.

**Cause.** The letters before the sign only had to occur somewhere in the code or its usual symbol. Within one row they were not compared at all.

**Fix.** A table gives the codes that each prefix stands for. Within one row, the initials of the code also match.

A second model then found that `AUS$`, `TW$`, `WS$` and `Z$` were refused beside their own codes, which release 2 had imported. The table has them now. Deriving prefixes from country codes was rejected, since `MM$` and `BN$` mean millions and billions.

**Cost.** A row that pairs a code with an unlisted prefix other than its initials is refused. `BRL` with `R$`, `SGD` with `S$` and `CAD` with `CDN$` now match across files.

**Test.** `TestMixedCurrenciesAreRefused` and `TestOneCurrencyMayHaveSeveralLabels`.
