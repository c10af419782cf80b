# A damaged label hid a deleted segment

Found by a model that read release 4.

**Symptom.** While a label was damaged, a deleted segment stayed in `history_ranges`, so peers could prune the last copies of its blocks.

**Cause.** `CheckFiles` returned at any error, before it looked at the history. The node stops for only two kinds of error.

**Fix.** It skips the history only for an error that stops the node. It also no longer waits for the installation of a snapshot.

**Cost.** None.

**Tests.** `TestSegmentThatARestartWouldMissIsNoCopy`.
