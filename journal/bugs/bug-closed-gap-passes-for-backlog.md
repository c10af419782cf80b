# One closed gap made thousands of waiting transfers pass for a backlog

Found by a model that recorded what clients send and get back.

## How it showed

An account at its gap limit had 4,900 waiting transfers at each of ten nodes, and closed seven gaps a second. `status` called the network overloaded
at 20 transfers/s. A sick proposer then got three times as long, and other accounts took up to 2.6 s.

## Cause

Each waiting transfer was judged alone, so one free gap made all of them usable. They were forwarded and selected, and every block reported a backlog.

## Fix

A pass over a queue releases only as many waiting transfers as the account has free gaps. Those that open no gap are not limited.

The first version charged a gap to every nonce of a consecutive run. A tester showed that 200 of them, sent in descending order, then took a block each: 19.8 s instead of 0.1 s.
Only the lowest nonce of a run is charged now, and it releases the others.

## Cost

Two more reads of the nonce state for each released transfer.

## Test

`TestClosedGapReleasesWaitingTransfersOneAtATime` and `TestClosedGapReleasesARunOfNoncesThatArrivedInDescendingOrder`.
