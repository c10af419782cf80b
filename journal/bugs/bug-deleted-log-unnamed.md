# A small network's node did not name its deleted log

Found by a model that ran three copies of the tests on the same cores.

## How it showed

`TestNodeStopsOnceItsDataDirectoryIsDeleted` failed twice. The node stopped, but with a bare `no such file or directory`.

## Cause

The directory vanished between a commit and the write of the log's end.

## Fix

That write reports a removed file too.

## Cost

None.

## Test

`TestLogEndReportsADeletedDirectory`.
