# `recover` refused after it had ended the old epoch

Found by a model that tested the operator's tools.

**Symptom.** With four of six disks unmounted, `recover --destroyed` of those nodes failed, but the survivors had recorded the new epoch. `up` then failed with every disk back.

**Cause.** The announcement required mounted disks, although its record is outside the data directory. The check before the first write did not predict that failure.

**Fix.** A node that is no survivor records the epoch without its disks, so the recovery completes and the node rejoins later. If a destroyed node keeps a release that ignores the record, the refusal now also precedes the reservation of the epoch.

**What is left.** A host that fails between the check and the announcement still causes a late refusal. Repeating `recover` finishes the epoch. That is no bug: a host can fail after any check, the refusal prevents a second chain, and the documented remedy for an interrupted recovery applies.

**Cost.** None.

**Test.** `TestNodeWithAnUnmountedDiskRecordsTheEpoch`.
