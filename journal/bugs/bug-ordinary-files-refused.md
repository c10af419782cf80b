# A title and a value date made the import refuse ordinary files

Found by a model that tested imports and rehearsals.

## How it showed

A balances file under the title `Opening balance` failed on its real header. A German export with a `Valuta` column was said to have several
currencies, with advice that would have dropped rows.

## Cause

The title names the only required column, so it passed for the header. `Valuta` means currency in some languages and value date in German.

## Fix

A line that names one column is a title if a header follows before any number in that column. Without that last condition, a repeated header or a
customer named `Balance` would have hidden the rows above it. A `Valuta` column that holds dates is no currency column.

## Cost

None.

## Test

`TestTitleMayNameTheBalanceColumn` and `TestOneCurrencyMayHaveSeveralLabels`.
