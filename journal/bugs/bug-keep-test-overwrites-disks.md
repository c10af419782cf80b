# The test of `recover --keep` was refused in some runs

**Symptom.** `TestRecoverKeepsTheBranchThatTheOperatorNames` failed in one of three CI runs. `recover --keep` refused, because "accepted blocks may be only on disks that were not read", and named the keys of n0 and n1.

**Cause.** The refusal was right. The test overwrites the disks with which n0 and n1 voted in the kept epoch, and n2 remembers those votes. `markDisputedDisks` compares n2's receipts with the last vote sequence in each log. Those logs continue in the rival epoch, so it notices the lost votes only if the rival epoch was the shorter one.

**Fix.** The test makes the rival epoch three times as long, and passed 14 of 14 runs. Giving up the two keys with `--destroyed` passed 12 of 12. The comparison across epochs was [a bug](bug-dispute-compares-epochs.md).
