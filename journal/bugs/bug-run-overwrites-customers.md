# A rehearsal overwrote the directory's customers

Found by a model that tested imports and rehearsals.

## How it showed

`run --dir D` with `network.from` exited 0, and D's `customers.json` had the saved network's names in place of its own.

## Cause

The copy of the saved network truncated whatever file was in its way.

## Fix

A first pass compares every file that the copy would replace, and refuses before anything is written if one differs. Requiring an empty directory was
rejected, because a finished run leaves `customers.json` behind, and a second run of the same scenario must work.

## Cost

Such a directory needs another `--dir`.

## Test

`TestSavedNetworkOverwritesNoDifferentFile`.
