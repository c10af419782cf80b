# The import misread amounts, times and account numbers

Found by a model that tested imports and rehearsals.

## How it showed

An unquoted `1,234.50` before an empty last field paid 1.00, and `1,5 T€` paid 1.50. Accounts that a spreadsheet had rounded to `4.00123E+11` became
one customer. A `time_ms` of `1,200` became 1.2 ms, and `24-01-31` a day in 2031, which reordered the payments.

## Cause

Empty fields at the end of a row were dropped before they were counted. Any capitals beside a sign passed for a currency. Names had no check. Any
comma in a time was a decimal point, and two-digit years had no year-first reading.

## Fix

A row may be wider than the header only if all are, and then not if its amount seems to continue in an unused field. Only known qualifiers may stand
beside a sign, and known multipliers and `¢` are refused. So are rounded names, and a time whose separator could mark thousands and is not the
amounts' decimal separator.

Adding `ymd` to the detection by single values would have refused nearly every file with two-digit years, since `31/01/24` is also a day in 2031. So
the import compares whole readings, and asks for `--date-order` only if the year-first one spans less time or is the only sorted one.

## Cost

A file in which only some rows end with a spare delimiter is now refused. A year-first file that spans many years, and whose other reading is shorter
and no less sorted, still needs `--date-order ymd` without being asked for it.

## Test

`TestUncertainValuesAreRefused` and `TestTwoDigitYearsKeepTheOrderOfPayments`.
