# `replay` and `ledger export` always failed over a slow link

Found by a model that tested clients and guards.

## How it showed

With 200,000 accounts at 3 Mbit/s, both ended with a timeout after 15 s.

## Cause

Each page had 5 s in all, and began again after that.

## Fix

The 5 s now limit silence, also within one block of a stream. So that one slow node cannot hold a read, an answer that is still arriving after 15 s is requested
from the next node, with four times as long.

## Cost

A node that sends slowly is left after 15 s instead of 5 s.

## Test

`TestReadTimesOutOnlyWithoutProgress` in `internal/operator/ledgerclient`.
