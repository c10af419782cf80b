# The dashboard made five false statements

Found by a model that tested the dashboard in a browser.

## How it showed

An accepted transfer turned into `pending` when only a cut-off node answered. A p50 above the histogram looked exact. One node's height stood for a
whole group, in `status` too. Old conflicts came back after a pause, and a deleted network's answer stayed for its successor.

## Cause

Only a total lack of answers kept a final one. The p50's flag was dropped. Groups ignored the message. A missed poll erased a node's last conflict.
The kept look-up was not tied to the genesis.

## Fix

A final answer gives way only to another final one, or to a serving node that does not know the nonce, as after a recovery. Both percentiles carry `>`
in the tile and the legend. Answers are grouped by message too, and `status` names the node whose figures it shows. The last conflict outlasts a
missed poll, and a new genesis ends the kept look-up.

## Cost

None.

## Test

`TestPageKeepsFinalAnswerOnlyForItsNetwork`, `TestPageShowsEachNodesOwnHeight` and `TestPageMarksCappedLatencies` in Chromium, and
`TestMissedPollRepeatsNoOldConflict`.
