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
