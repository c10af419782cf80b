# A resume after a restore used up its rows without their funds

Found by a model that tested rehearsals on real processes.

**Symptom.** A rollback dropped day 1, which funded day 2. The advised resume of day 2 had all its rows rejected for good, with status 0.

**Cause.** The resume trusted the manifest's balances. Nothing failed an ordered replay whose outcomes differed from the expected ones.

**Fix.** Until a replaced chain has a row of the replay, a resume first executes the trace on the current balances. It sends nothing if an outcome differs, or if a customer lacks earlier nonces. `--ordered` fails on an unexpected outcome. `down --delete` keeps the manifests. See [replay-start.md](../replay-start.md).

**Cost.** The days must be resumed in their order. `down --delete` leaves `replays/` behind.

**Test.** `TestLostDaysArePaidOnceOnAReplacedChain`, `TestOrderedReplayFailsIfARowLosesItsFunds`, `TestRollbackIsFollowedByTheLostDays`.
