# `recover --keep` took votes of a rival epoch for those of the kept one

Found by a model that traced [a failure of a test](bug-keep-test-overwrites-disks.md).

**Symptom.** A quorum's disks were put back to an image, and then voted in a rival epoch. `recover --keep` for the first epoch did not ask for the original disks, which may hold its last blocks, unless the rival epoch was the shorter one.

**Cause.** `markDisputedDisks` compared the sequence that a survivor had heard in the kept epoch with the last one in each log, whatever its epoch.

**Fix.** A log that continues in another epoch, outside the kept branch, proves no vote of the kept epoch.

**Cost.** If such logs may be a quorum, `--keep` always needs the original disks or `--destroyed` with their keys.

**Test.** `TestRecoverKeepsTheBranchThatTheOperatorNames`.
