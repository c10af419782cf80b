# Replaying and reconciling the users' own payments

## One mapping for a directory

A second import numbered its accounts afresh, so day two paid the wrong customers, and one row with four decimals made every amount 100 times
larger. The mapping now holds the names, the decimals and the currency. Deleting it with the network was the first idea, but the user still has
traces that it numbered, so it stays. Traces carry the names too, which makes them several times larger and lets `replay` refuse one from another directory.
A network of release 1 has balances and no names. An import into it is refused until `up --balances` has supplied them, because it would renumber.

## Order

With real opening balances, a payment can overtake the one that funds it. Three exports of 50,000 payments among 5,000 customers and about
500 new ones a day, each payment a uniform share of its sender's balance, at 5,000/s on six validators with round trips of 30 to 70 ms (one run each):

| Rule | Result |
| --- | --- |
| Open loop | 549 of 50,000 valid payments rejected |
| Wait for every earlier row that touches either account | Not built: a busy account would make one payment for each round trip |
| Wait only while the sender's answered credits do not cover the payment | 0 rejected. 3,503 to 3,891 rows held, for 84 to 91 ms at the median and 470 ms at most; 4,807 to 4,862 accepted/s |

The last rule alone would accept a row that the trace's own order rejects, if a later credit arrives first. So such a row waits for its sender's
earlier rows, and later credits wait for it. A property test executes the released rows in random orders and compares each outcome with the sequential one.
A held row's latency starts at its release. Otherwise `audit` would blame the network for the client's wait.

## What reconcile trusts

Deriving the opening balances by undoing blocks was the first plan. It would have absorbed a wrong balance into the opening one, and compared the
blocks only with themselves. So `replay` records the opening balances and the sequential outcome in each row, and `reconcile` reads only the chain.
It compares at the accepted height, because a transfer after the replay is a difference that a user wants to see. 150,000 rows took 1.3 s.

## Variants of the sample files

About 60 to 75 rewritten forms of each of five samples found three silent misreads in the first version.

| Form | Misread | Now |
| --- | --- | --- |
| IBM's columns in reverse order | Two columns are named `Account`, so sender and receiver were swapped | Each must follow its bank's column, or the import names the option |
| A no-break space in `US Dollar` | `--currency` left the row out | Values are compared in Unicode's compatibility form |
| A `Total` row in opening balances | It became a customer and doubled the supply | Refused |

An empty `type` in PaySim and an empty currency under `--currency` also changed results, and are now errors. `1.23450E+03` stays refused without
`--allow-exponents`: a spreadsheet writes a signed exponent when it rounds, and PaySim's exact `1.0E7` has none. The layouts follow the data sets'
column names, but no published file was at hand, so only samples written for this project have been imported.

## Explaining a transfer

Per-transfer traces in the nodes would give more stages, at a cost on the critical path. The block's time in its header already splits the latency in
two, so `explain` uses that, the results file and the event log. The first version considered only faults that overlap the transfer, and missed on
its first real run: the slowest transfer, at 640 ms, came after the paused proposer was *resumed* and proposed again after a gap of 560 ms. A fault
now counts until 1 s after its end, for the proposers on both sides of the longest gap between blocks.

## The rules in detail, at `f21ef4da`

### Importing an export

`snownet trace import FILE` writes `FILE.trace.csv` and `FILE.balances.csv` (without FILE's own extension; see `--output` and
`--balances`). The file must be CSV. It may have a byte-order mark, UTF-16, any line ending, commas, semicolons, tabs or pipes, any header
case and column order, extra columns, blank rows, and title lines above the header. After an error, no file has changed.
The outputs replace existing files, but cannot be the export or `customers.json`.
Only all rows together may be longer than the header, since an unquoted `1,234.50` looks the same.

| Column | Usual headers | Other header |
| --- | --- | --- |
| Time (optional) | `timestamp`, `time`, `date`, `created_at` | `--time-column`, or `--ignore-times` |
| Sender | `from`, `sender`, `payer`, `source` | `--from-column` |
| Receiver | `to`, `receiver`, `recipient`, `payee`, `destination` | `--to-column` |
| Amount | `amount`, `value` | `--amount-column` |
| Payment ID (optional) | `payment_id`, `transaction_id`, `hash`, `id`, `reference` | `--id-column` |
| Nonce (optional) | `nonce` | |
| Currency (optional, may be several) | Any with `currency` or `ccy` in it, `asset`, `token_address` | |

`NAME#2` selects the second column of one name. Amounts may have thousands separators, a currency symbol or code, and an exponent such
as `1.0E7`. They are never rounded. The minor unit has as many decimals as the first file needs, and at least 2, unless `--decimals` fixes
it. A later export that needs more is refused. Negative amounts are errors, and so are multipliers and minor units such as `K`, `T€` and `¢`,
and account numbers that a spreadsheet has rounded to `4.00123E+11`. A symbol or code in an amount must agree with the currency columns of all files.
A currency column of dates or numbers is ignored, and so is a fee's. Without a currency column, a header such as `Amount (€)` gives the currency.
`GBp` (pence), `ILs`, `USd` and `ZAr` differ from their upper-case codes, unless `--scale 2` converts them.

One value with a single reading, such as `12.5` or `31/01/2024`, settles the format of its column. Where the file needs a decision, the
import stops and names the line, the value and the option. The summary counts the rows that each option left out.

| The file has | Option |
| --- | --- |
| `1.234` or `1,234` | `--decimal-separator .` or `,` |
| `1.2E+11`, which a spreadsheet may have rounded | `--allow-exponents` |
| Amounts in cents, or in another fraction of the major unit | `--scale 2` divides them by 100 |
| More decimals than the minor unit, or a total above 2^64-1 minor units | `--decimals N`, with `--skip-inexact` |
| Several currencies | `--currency NAME` keeps the rows whose currency columns all have it |
| No currency column, but several values in a column that looks like a unit: by its header, such as `TokenSymbol`, or by values such as `USDC`, `AAPL` or `€` | `--currency-column NAME` with `--currency`, or `--ignore-column NAME`. A single such value must match earlier imports |
| Rows without a sender, a receiver or an amount | `--skip-incomplete` |
| Other rows to leave out | `--where COLUMN=VALUE` or `COLUMN!=VALUE`, which ignores case and may be repeated |
| `01/02/2024` | `--date-order dmy` or `mdy` |
| `24-01-31`, if the dates span less time or are sorted only when read year-first | `--date-order ymd`, `dmy` or `mdy` |
| A time that is a number but not a Unix time | `--time-unit d`, `h`, `min`, `s`, `ms`, `us` or `ns` |
| Only times such as `2024013109` or `1901310900`, which are compact dates as well as Unix times | `--time-unit s` for Unix times. Write dates as `2024-01-31 09:00` |
| Timestamps with and without a zone | `--time-zone NAME` |
| A local time that the end of daylight saving repeats | `--repeated-time earlier` or `later` |
| Names that are not UTF-8 | `--encoding windows-1252`, or another character set |

#### Public data sets

The import recognizes these by their headers. [examples/exports](../examples/exports) has a few made-up rows in each layout.

| Layout | Reading | Usual options |
| --- | --- | --- |
| PaySim | A `step` is an hour. A `CASH_IN` row pays `nameOrig`, and every other row pays `nameDest` | `--ignore-times`, or each hour's rows are sent at one instant |
| IBM's AML transactions | A customer is `BANK/ACCOUNT`, and the amount is `Amount Paid` | `--currency "US Dollar"` |
| Ethereum ETL transactions | Amounts are in ether. Gas fees and the `nonce` column are ignored, and addresses lose their case | `--decimals 9 --skip-inexact --skip-incomplete` |
| Ethereum ETL token transfers | Amounts are in the token's smallest unit | `--currency TOKEN_ADDRESS --scale 6` |

The ledger holds 2^64-1 minor units, which is 18 ether in wei, so Ethereum needs a coarser unit.

### Keeping a trace's order

Transfers in flight together are executed in any order, so a payment can overtake the one that funds it. The summary counts those
rejections as `reordered`. With `--ordered`, every row gets the outcome that it has when the rows are executed one at a time, in order
of time. A row is held only while an unanswered earlier row could change its outcome:

| Row | Waits for |
| --- | --- |
| A payment that the sender's answered credits do not cover yet | The earlier credits to its sender |
| A row that lacks funds or reuses a nonce in the trace's own order | Its sender's earlier rows |
| A credit to an account with an earlier row that lacks funds | That row |

An account's rows are sent in order, so a held row also holds its sender's later ones. A held row's scheduled time is its release, and
`held_ms` has the delay. Each link in a chain of dependent payments takes one transfer's latency, whatever `--rate` is.

### Explaining a slow transfer

```sh
snownet explain --results results.csv             # the slowest row
snownet explain --results results.csv --row 1207
snownet explain --results results.csv INV-20931   # by payment ID or transfer ID
snownet explain 17:4                              # by transfer ID or ACCOUNT:NONCE, without the client's times
```

`explain` needs the running network. It shows when the transfer was sent and to whom, its failovers, its block and proposer, the faults
in the event log and the roster changes in the blocks of that time, and these stages:

| Stage | Ends when |
| --- | --- |
| `held` | `--ordered` releases the row. It precedes the latency |
| `send` | The client first sends it |
| `failover` | The client last sends it, to another node |
| `proposal` | Its block is proposed |
| `decision` | The client has the answer |

The proposal's time is on the proposer's clock, so clock skew moves time between the last two stages. The `cause` is `client`,
`no_quorum`, `proposer` or `entry_node` if a late send or a recorded fault explains the longest stage, and otherwise `unknown`.
A fault counts until 1 s after its end. Only the faults that commands in this `--dir` caused are recorded. For `no_quorum`, nodes that were started by hand or before
an `attach` count as members, and a node counts as evicted after the eviction timeout, or earlier if a block evicted it. A fault during which the transfer's block was proposed and accepted left a quorum.
A fault that still lasts while a quorum serves is judged by the roster that the nodes report. For a pending row, faults count until the client stopped waiting.

### Measurements

On three cores of a 32-core AMD EPYC virtual machine that was also running other work:

| Command | Result |
| --- | --- |
| `trace import` of 1,000,000 rows in PaySim's layout, with names drawn from 1,000,000 | 4.2 to 5.0 s and 196 MiB, in three runs |
| The same with 10,000,000 rows | 40.7 to 45.6 s and 300 MiB |
| `replay --ordered --rate 5000` of three days of 50,000 rows, on six validators with round trips of 30 to 70 ms | No rejection, over 4,800 accepted a second, and 7 to 8% of the rows held, for at most 470 ms |
| `reconcile` of those 150,000 rows | 1.3 s |
