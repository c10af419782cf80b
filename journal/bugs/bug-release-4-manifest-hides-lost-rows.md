# A resume and `reconcile` passed rows that release 4 had left unpaid

Found by a model that tested replays across a restore on real processes.

**Symptom.** Four days were replayed by release 4 with `--keep-nonces`, and a fifth of the rows had no nonce. After a restore, this release resumed each day. 106 of 600 payments were missing and 26 were extra, and every command exited 0.

**Cause.** The restore had no part in it. Release 4 gave a row without a nonce its sender's next one, which the next day's trace kept for another payment. It took each such row for a repeat, and recorded that in the manifest and in the results. [The fix for new replays](bug-kept-nonce-taken-without-reference.md) trusted both. 85 rows were lost that way, and the changed balances turned the outcomes of the others.

**Fix.** A resume looks up the kept nonces that preceded its manifest, and reports each one that no row of the trace has used. `reconcile` reports a row of an earlier release's results if all rows with its nonce lost to another transfer. The same run now exits 1 and names the 85 rows. They cannot be paid with their own nonces, so the operator replays them as a new trace.

**Cost.** `reconcile` reads such a file once more. A double-spend across two of release 4's traces now counts as an unpaid row, as it does in new replays.

**Test.** `TestKeptNonceThatRelease4TookForARepeatIsLost`.
