# Torn log writes kept a quorum from resuming

Found by a model that tried to break the fix for [a damaged log end](bug-damaged-log-end.md), which caused it.

**How it showed.** Ten nodes lost power, four during a write, or all crashed on a full disk. Eight started again and stalled.

**Cause.** Every incomplete last frame made its log unverified, and unverified nodes are no witnesses for each other.

**Fix.** A frame was never synced if the file ends within it, or if its last sectors are zeros. Such a log stays verified. The exception is zeros that begin exactly at the frame's last page, which the next commit writes again.

**What was left.** A write that tears at that boundary leaves the same bytes as the loss of an acknowledged page, so the node still waits. That is the usual tear of a two-page write on a disk with 4 KiB sectors.
So does a write whose sectors land out of order. Conversely, damage that begins at a frame's header goes unnoticed.
[Syncing `log/end` in every roster](bug-ambiguous-log-end.md) decides all three.

**Cost.** In a log that an earlier release wrote, zeroed sectors that are not exactly the last page pass for a torn write, unless the mark or the history shows the loss.

**Tests.** `torn_frame_test.go` in `store`.
