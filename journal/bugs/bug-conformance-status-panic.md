# `run` could panic as its conformance checks ended

Found by a model that ran the scenario tests. No release had the bug.

## How it showed

A rehearsal crashed with a nil pointer in `checkArchivesServe`.

## Cause

When the end of the run canceled the history check, that check asked for the archives' status, and read the result before the error.

## Fix

It returns the error first, and the check is `unchecked`. That costs nothing.

## Test

`TestArchiveCheckReturnsTheStatusError` in `internal/verify/conformance`.
