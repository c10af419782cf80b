# Two tests on real processes judged real time

Found by models that ran the tests on busy machines.

**Symptom.** `TestDrainToOneValidatorEndsIfALeaverHasAFullDisk` once exceeded its 10 s. `TestOneVerdictThroughSnapshotsAndIdleness` failed whenever a validator got no processor time for 300 ms.

**Cause.** The drain waited 20 s for pending transfers that other nodes had decided, which is fixed. It still takes 7 s by design, which left 3 s for a slow machine. And a node whose peers stand still rightly reports `lagging`.

**Fix.** Both limits now apply, unchanged, in virtual time. The tests on real processes keep their other assertions, and the second runs in parallel.

**Tests.** `TestDrainOfALeaverWithAFullDiskEndsInTenSeconds` and `TestNodeServesWithoutInterruptionThroughSnapshotsAndIdleness`.
