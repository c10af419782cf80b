# Overlapping history segments gave wrong ranges, and could lose blocks

The developers (models) noticed that `ListRanges` and `MergeRanges` differ. The loss was found while writing the test.

**Symptom.** Segments overlap if one backup is copied over another. `ListRanges` then returned overlapping ranges, and reads missed stored blocks. An old `.open` file beside its own `.sealed` successor replaced the longer file when it was sealed.

**Cause.** Both the listing and the binary search assumed disjoint segments.

**Fix.** `ListRanges` uses `MergeRanges`, and a search that misses scans the list. `Open` salvages an open segment whose sealed name is taken.

**Cost.** One pass over the segment list for each appended block.

**Tests.** `TestOverlappingSegmentsFormOneRange`, `TestOldOpenSegmentDoesNotReplaceItsSealedSuccessor`.
