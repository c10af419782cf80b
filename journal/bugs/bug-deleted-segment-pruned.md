# `pruned` just after a segment was deleted

Found by a model that tested storage.

**Symptom.** For up to 2 s after an old segment's deletion, an archive answered `pruned` for transfers that another archive held.

**Cause.** A missing file counted as "not stored" while its heights were still listed, so the node took its search for complete and asked no peer.

**Fix.** Such a read is damage until the segment is unlisted, which sends it to peers. A complete search that misses a used nonce is a contradiction, and gets 503. It costs nothing.

**Test.** `TestListedHeightsOfADeletedSegmentAreNotReportedAsAbsent`. The last assertion of `TestDescriptorsDoNotGrowWithTheHistory` required the wrong error, and now requires the right one.
