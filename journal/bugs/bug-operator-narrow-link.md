# `replay` and `ledger export` always failed over a slow link

Found by a model that tested clients and guards.

## How it showed

With 200,000 accounts at 3 Mbit/s, both ended with a timeout after 15 s.

## Cause

Each page had 5 s in all, and began again after that.

## Fix

The 5 s now limit silence, also within one block of a stream. So that one slow node cannot hold a read, an answer that is still arriving after 15 s is requested
from the next node, with four times as long. That still failed at 1 Mbit/s, where four pages starved each other for over 5 s. So a page that times out is read once more, alone.

## Cost

A node that sends slowly is left after 15 s instead of 5 s. If all nodes fall silent while the accounts are read, the error comes after 30 s instead of 15 s.

## Test

`TestReadTimesOutOnlyWithoutProgress` and `TestPagesThatStarveEachOtherAreReadInTurn` in `internal/operator/ledgerclient`.
