# Thirteen readers of old blocks got 503 on a healthy network

Found by a model that tested the consensus core.

## How it showed

Of 16 block streams over pruned heights of one node, 4 ended in 503 while the only archive served.

## Cause

A holder refuses a thirteenth download so that its caller turns to another peer. With no other holder, that refusal was final.

## Fix

Once every holder has failed, a request returns to the busy ones for up to 2 s.

## Cost

A holder that stays saturated for 2 s still causes a 503, which a client may retry.

## Test

`TestReadWaitsForBusyHolder`.
