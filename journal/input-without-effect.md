# Input that would have no effect is refused

**Problem.** `?minHeight=` dropped read-your-writes, `?simulate=true` paid, a `public_key` column gave the account another key, and an import added USDC to WETH
because its column was `TokenSymbol`. Each time, the user had stated something and got a result that contradicted it.

**Queries.** The known names come from the OpenAPI document, so there is no second list. huma's own option does not cover the plain handlers of submissions and streams.

**Columns.**

| Option | Result |
| --- | --- |
| Refuse every unused column | Breaks the documented extra columns, which nearly every real export has |
| More names for the currency column | The next export has another name, and `TokenSymbol` beside `token_address` would count as two currencies |
| Ask if a column has several values, and its header or its values look like units (chosen) | Codes such as `SEPA` and `ATM` look like ticker symbols, so headers of categories are exempt unless a value is a known unit. Any other false alarm costs one flag |

A column with neither such a header nor such values, for example numeric asset codes under `kind`, is still ignored.

**Compact dates.** Ten digits that sort below `1970` were always Unix times, so `1901310900` was in 2030. Now any file whose times are all valid compact dates needs `--time-unit s`.
About 0.5% of single Unix times have that form, and one time without it settles a file.
