# The import mixed currencies

Found by a model that tested imports and rehearsals.

## How it showed

5,000 yen became 5,000.00 euros: under a header `amount_currency`, when one day named its currency in a column and the next in its amounts, and in a
balances file with a currency column.

## Cause

Headers with `amount` in them were never currency columns. A column's currency and an amount's were stored apart and never compared. The balances
reader looked for no such column.

## Fix

Such a header counts unless its values are numbers, or it names another amount beside a better column. An ISO code is compared with an amount's code
or sign. A name such as `Euro` has no known sign, so it matches only a symbol in the same row. Balances files get the same checks.

The first fix went too far. A model that compared 347 imports with the previous release found that `balance_in_reporting_currency` and a lone
`original_amount_currency` passed for the currency, and that `GH₵` and `₼` were refused. Headers of converted amounts and fees are now left out.

## Cost

A network that has seen only `Euro` in a column refuses a later file that has only `€` in its amounts. A bare `$` or `¥` matches every code that uses
that sign.

## Test

`TestMixedCurrenciesAreRefused` and `TestOneCurrencyMayHaveSeveralLabels`.
