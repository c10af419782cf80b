# An archive skipped the blocks that a peer held below a gap

Found by a model that tested storage.

**Symptom.** A wiped archive copied none of a peer's old range, listed no `lost_ranges`, and kept that peer's drain waiting.

**Cause.** A peer that was no archive counted as a holder only with the next 32 blocks too, which the top of a range never has. The run then skipped the whole gap.

**Fix.** Any holder of the height counts. Headers or a replay prove the outcomes, so the condition had no purpose. A range is lost only after every member has said that it lacks it.

**Cost.** The archive calls every member once before it lists a range as lost, and a silent member delays that until its eviction.

**Test.** `TestArchiveBackfillsFromTheTopOfAPeersRange`.
