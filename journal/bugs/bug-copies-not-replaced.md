# Drains used up the copies of a block during an archive outage

Found by a model that tested the fix for [archive outages](bug-archive-outage.md).

**Symptom.** With the only archive down, the three holders of a block were drained one by one. Through the control file all three left, and an accepted transfer became `pruned`.
With `snownet drain`, the third command waited for a copy that no node would make.

**Cause.** Only an archive downloaded blocks beyond its retention, and a node began its drain without looking at its history.

**Fix.** In each round of the pruner, a holder counts the copies of the blocks that no archive is known to have, and asks the first-ranked members without one to download them.
A draining node does the same without counting itself, and starts to leave only when that is done. A draining archive waits for another archive, if the network has one.

**Rejected designs.**

- Letting the first-ranked members pull on their own: they cannot tell which of their gaps only the silent archive holds, and would search the roster for each.
- Copying in the call's handler: it would alternate with the node's own backfill, and each switch starts a new segment.

**Cost.** A drain takes one more call, and during an outage as long as the copy. The last holder of a block stays while no member accepts a copy, with a warning that names the remedy.
A holder's restart during an outage may cause a copy that is pruned afterwards. A node that restarts during an outage may copy blocks that the archive has.
There is a new peer call, `sync1.copy`, sent only to peers whose summary has the new field `accepts_copies`. Version-1 blocks with unchecked outcomes are not copied.

**Tests.** `TestLostCopiesAreReplaced`, `TestLeavingHoldersStayUntilTheirBlocksAreCopied`, `TestOnlyTheLastHolderStaysIfNoMemberAcceptsCopies`,
`TestLeavingArchiveWaitsForAnotherOnlyIfThereIsOne`, `TestDrainingNodeHandsOverBlocksThatNoArchiveHas`.
