# P5 was not checked after a restart by an agent

Found by a model that tested rehearsals and payments.

## How it showed

A release that serves before catching up was killed, and its agent started it. Its first reads were stale, and `audit --follow` passed.

## Cause

The check took starts only from the event log.

## Fix

Each new process that polling sees is a start. The time that it reports is on its host's clock, which may be wrong, so it is limited to the span between the node's
last answer and the last request that got none.

## Cost

None. If a restart fits between two polls, the read is compared only with what was acknowledged before the first of them.

## Test

`TestFollowChecksFirstReadAfterUnrecordedStart` in `internal/verify/audit`.
