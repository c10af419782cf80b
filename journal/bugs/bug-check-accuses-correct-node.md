# A check accused correct nodes

Found by a model that tested imports and rehearsals.

## How it showed

`check` exited 1 for the documented 503 while the only archive was down, and for a `nonce_conflict` on a node that trailed an earlier command by a
block.

## Cause

Three attempts without an answer always counted against a serving node. The first read of each account had no `min_height`, and the checks recorded no
height.

## Fix

`history` is unchecked if it gets no answer while an archive does not serve or has a link fault. The reads start at the directory's recorded height,
which the checks now raise.

## Cost

`check` exits 3 while an archive is away and the node lacks old blocks.

## Test

`TestUnavailableHistoryFailsOnlyWhileArchiveServes` and `TestFirstReadsCoverEarlierCommands`.
