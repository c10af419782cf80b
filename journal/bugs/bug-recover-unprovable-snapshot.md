# `recover` built an epoch on a snapshot that nothing proved

Found by a model that fixed `recover`, in a package test.

**Symptom.** A faulty release had written the newest snapshot, no block carried its hash yet, and a block below it was damaged. The new epoch began with the wrong balances, and nothing said so.

**Cause.** If the snapshot could not be computed again from its own disk, it was used as it was.

**Fix.** `recover` copies the missing blocks from the other disks into that history, and computes the snapshot again. It also compares it with a carrying block that is only in the log. If neither is possible, it refuses.

**What cannot be done.** Without the block, the digests do not determine the balances, so a right snapshot and a wrong one look alike. Going back to the gap would drop accepted transfers for certain. Only the operator knows whether a faulty release has run, and says so with `--trust-snapshot`.

**Cost.** That refusal also meets correct snapshots. Release 2 as `--release` does not report an unproven snapshot, so the agent's binary checks it afterwards (`TestUnprovableSnapshotIsReportedWithRelease2`). An agent of release 2 cannot.

**Tests.** `TestWrongSnapshotIsComputedAgainWithABlockOfAnotherDisk` and `TestNoEpochStartsOnAnUnprovableSnapshotWithoutConsent`.

**Open.** `TestUnprovableSnapshotIsReportedWithRelease2` shows the remaining case, as an expected failure. No fix for it was tried.
