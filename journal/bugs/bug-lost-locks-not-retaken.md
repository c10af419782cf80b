# An unverified node voted before it knew its witnesses' locks

A lead from a model that read the fix for [restores with marks](bug-restore-with-marks.md). It was shown in a unit test, not on real processes.

**Cause.** The gate opened as soon as the node held the locked blocks in memory. The answers until then were about a chain that it lacked, so it might know none of the locks. It also vouched for other copies, and cleared its flag, before anything was durable.

**Fix.** Once it holds those blocks, the node waits for a later answer from a member with that height, and then locks as the rule prescribes. It stays unverified until its log has a lock or an accepted block that high.
The waits before it votes and before it vouches time out after 2 s, since a lock may be on an abandoned branch.

**Cost.** One more round before an unverified node votes.

**Test.** `TestCopyHearsItsWitnessesLocksAndStaysUnverifiedUntilItStoresThem` in `readiness`.
