# `trace import` misread units in camel case, and split or invented customers

**Found by** a tester (a model). Release 4 has it too.

**Symptom.** The import exited with 0. Under `amountCents` or `Betrag in Cent` each amount was 100 times too high, and under `amountInThousands` 1,000 times too low. `1043.0` from pandas and `1043` became two customers, as did a name with and without a final U+200B. A missing receiver that was written `NULL` became a customer.

**Cause.** The patterns for a header needed a separator around each word, and lacked the singular. Nothing checked a new name for those artifacts.

**Fix.** A header is also matched with its camel case split, and with a word such as `amount` split off. A second tester (a model) supplied `AMOUNTCENTS`, `amount_minor`, `amount_cts` and `amountInK`. A third found that this refused `Amount in Kč` and `Minor Works Amount`, and missed `Amount (K)` and `Amount in 1000 EUR`, so a short unit now counts only at the header's end. A fourth found `Amount (dollars and cents)` refused with wrong advice; it is imported again. To allow `Amount (GL 1000)` too, 1000 then counted only beside known currencies, and a fifth found `Amount (1000 SEK)` misread. So any 1000 is refused. An ambiguous header, such as that one, `Amount (1,000.00)` or `Monto $ MN`, must be renamed. A unit that is in no list, such as `kSEK` or `paise`, still counts as major units if `--amount-column` names its column, since release 4 documents that for any header. A new name is refused if it marks a missing value, or differs from a customer's only in such an artifact. Stored customers keep their names, and files that use one spelling throughout are imported as before.

**Cost.** No new customer can be named `NULL`, `null`, `\N`, `NaN` or `<NA>`, or `7.0` beside `7`.

**Tests.** `TestUnitInACamelCaseHeaderIsRefused` and `TestNewNameThatIsMissingOrAnotherCustomersIsRefused`.
