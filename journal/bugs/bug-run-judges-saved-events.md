# `run` judged P4 by a saved network's old partitions

Found by a model that tested the verdicts on real processes.

**Symptom.** A scenario with `network.from` and no fault reported "P4 pass: 1 observed" for a release that was never partitioned.

**Cause.** The copy includes the event log, and the audit judged every stall in it.

**Fix.** A rehearsal's audit ignores the stalls that ended before the rehearsal. The log is still copied, since it says which nodes are members and which faults last.

**Cost.** None.

**Test.** `TestPartitionOfTheSavedNetworkIsNoEvidenceOfP4`.
