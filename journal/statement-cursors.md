# Cursors that name their chain

**Problem.** A cursor was `HEIGHT-INDEX`, so after a restore it skipped the new chain's payments below that height. Nodes of release 4 refuse any longer cursor, and run beside newer ones in a rolling upgrade.

| What the cursor holds | Verdict |
| --- | --- |
| The epoch | Short, and equal in every read. But it misses a fork from disk images, and another network |
| The ID of its own block | Exact. But a page from an archive's index would need up to 1,000 look-ups of IDs at peers |
| The position of its page | Chosen. The node has it, and proves it like any position. A cursor may be refused although its own block was kept; `resume_cursor` then names the same transfer |

| Beside release 4 | Verdict |
| --- | --- |
| The SDKs add and remove the position | Plain HTTP clients stay exposed, and three SDKs need a second request for each page |
| Always the long form | Release 4's SDKs get `malformed` from most nodes early in an upgrade |
| The long form once no peer runs release 4 | Chosen. That release's build numbers are all odd, so ours are now even, and no message changes. A request with a long cursor always gets long ones |

On four real nodes, cursors stayed short with two upgraded, and were long on all four 2 s after the last upgrade.

After a rollback, release 4 answers `malformed` to the long cursors that clients hold. The SDKs then prove the position with a request of its own, ask with the short form, and add the page's position to the new cursors. A plain HTTP client has to drop the part after the second hyphen, and send it as `position`.

**The common height** is the parent of the epoch that follows the cursor's. If the chain has no such epoch, as after a second restore of one backup, nothing shows where the chains part, and the statement starts again at height 1.

**Short cursors.** `HEIGHT-0` begins at a block of any chain, so a `next_cursor` of release 4 in that form cannot be checked; its first page returns a long one. Any other short cursor is refused if an epoch began at or below its height, even if that was before it was issued, since nothing says when that was.

**Discarded blocks** may have lost their IDs. There the epoch decides, so that the client still gets its 410 instead of 503 for good.
