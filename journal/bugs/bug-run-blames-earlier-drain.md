# `run` failed for a crash in a saved network's past

Found by a model that tested the verdicts on real processes.

**Symptom.** A node was killed while it drained, and the network was stopped. Every scenario with `network.from` that directory failed with "n4 exited by itself while it drained".

**Cause.** The copy includes the event log, and the search for `exit` events had no lower bound on their time.

**Fix.** Only the rehearsal's own events count. A drain that was interrupted before the copy, and finishes in the rehearsal, passed already.

**Cost.** None.

**Test.** `TestExitDuringADrainOfTheSavedNetworkIsNoCrash`.
