# Copying a results file changed the verdict

Found by a model that followed earlier leads.

## How it showed

A file with pending rows gave exit status 3, and its copy a violation of P3.

## Cause

The file's modification time stood for the end of the client's wait.

## Fix

A pending row has `abandoned_unix_ms`. Without it, only the latest time within the file can prove a violation. The modification time remains an upper bound,
which can make an exemption uncertain.

## Cost

One more column. In an older file, the pending rows of the last 2 s give exit status 3 instead of 1.

## Test

`TestPendingRowsWaitIsNotTheFilesAge` in `internal/verify/audit`, and `TestPendingRowRecordsTheEndOfItsWait` in `internal/load/replay`.
