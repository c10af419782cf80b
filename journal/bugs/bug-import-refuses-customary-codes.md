# The import refused `B$5`, and `NTD` beside a column `TWD`

Found by a model that compared imports with those of release 2.

## How it showed

Release 2 imported these files correctly. The checks for [mixed currencies](bug-import-mixes-currencies.md) and multipliers refused them.

## Cause

`B$` was taken for billions of dollars wherever it stood, and an abbreviation outside ISO 4217 never matched the code in a currency column.

## Fix

`B$` before a number is a currency, and seven customary abbreviations are mapped to their codes. We rejected accepting any unknown code in the same
row, because `0.5 BTC` beside `USD` would pass.

The other files that only release 2 imports have two readings with different payments, and it guessed: `12.50 B$`, dates such as `25.01.24` that fit
either order, a short last row without a line end, `100,2,` in a row wider than its header, and a name with U+FFFD. Each refusal names the ambiguity
and the remedy.

A second tester found `CDN$`, `NTD$`, `RMB¥` and `UK£`, which are accepted too. The letters before a sign come from a list, so a rarer prefix is still refused.

## Cost

None.

## Test

`TestOneCurrencyMayHaveSeveralLabels`.
