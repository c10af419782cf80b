# The account panel kept an error for 10 s after its end

Found by a model that tested the dashboard in a browser.

## How it showed

The panel said "no node serves" beside a summary of 6 of 6 serving nodes.

## Cause

The panel postpones its next refresh by 10 s, and undid that only after a successful read of a page that can grow.

## Fix

A failed read also undoes it, so the next poll repeats the read.

## Cost

While reads fail, the panel sends one request for each poll.

## Test

`TestAccountPanelRetriesAnErrorAtTheNextPoll`.
