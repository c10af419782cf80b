# A resync trusted damage at the end of another archive node's history

- **Found by** a model that tested the [verification of archive nodes](bug-deletion-trusts-unscanned-archive.md).
- **Symptom.** With n1's history zeroed from the middle of a segment to its end, an unforced `restart --resync n0` exited 0. Then no node held heights 323-531.
- **Cause.** `VerifyHistoryTask` reported gaps only below the highest intact block, and none if no block was intact.
- **Fix.** The verification also covers the `history_ranges` that the node reported before the read. A node lists a height there only after it has written the block, in release 2 too. The reproduction lost blocks in 3 of 3 runs before the fix and in 0 of 4 after it.
- **Cost.** None measured. Healthy resyncs and drains waited for no repair, idle or at 2,000 transfers/s, with nodes of this release or of release 2.
- **Limits.** Release 1 reports no ranges, and its accepted height may be ahead of its history, so its nodes are still verified only up to the highest intact block.
- **Tests.** `TestResyncDetectsDamageAtTheEndOfTheOtherHistory`, `TestHeightsWrittenAfterTheStatusAreNoGaps`. The mocks of `startWithDamagedArchive` now report only the 20 blocks that they store, because further heights count as damaged.
- **Still open.** A model that tested this fix lost blocks twice on real processes, beside an archive node of release 1. No fix was tried, since its accepted height as a bound could refuse healthy nodes. This is the known issue `release-1-archive-end-unverified`, with the expected failure `TestResyncDetectsDamageAtTheEndOfARelease1History`. To reproduce it, run two archive nodes of release 1, zero one's history from the middle to the end while the network is idle, and run `restart --resync` on the other.
