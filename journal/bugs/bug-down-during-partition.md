# After a `down` during a partition, every audit exited 3

Found by a model that tested the verdicts on real processes.

**Symptom.** `fault partition n4`, `down`, `up`. Every later audit in that directory said that the heights of the cut-off side were unknown.

**Cause.** The `heal` event carries those heights, and `down` heals after it has stopped the nodes. Killing or pausing the side before a heal has the same effect.

**Fix.** During a partition, `down` reads the heights before the stop. An audit with `--results` or `--follow` also needs no heights for a partition that ended before its load began,
which covers the other cases and the logs of earlier releases. Without either flag, those still give exit status 3, since that evidence is missing.

**Cost.** One status query, of at most 1.7 s, in a `down` during a partition.

**Tests.** `TestAuditJudgesAPartitionThatDownEnded`, `TestPartitionWithoutHeightsNeedsNoEvidenceBeforeTheLoad`.
