# Many statement streams fell behind

Found by a model that tested the clients, on real processes.

**Symptom.** At 30,000 transfers/s, 1,000 streams of idle accounts on one node went up to 26 s without a page, and got 604 errors `unavailable` in 40 s.

**Cause.** Each stream read, checksummed and decoded each block by itself, within a quarter of the CPU time.

**Fix.** The second scan of a block lists its accounts, and the statements of other accounts skip it. The remaining scans share the look-ups' cache of blocks, and decode only their own transfers. The same run now has no error and at most 5.1 s between pages, which is the keep-alive interval. With 1,000 busy accounts it has no error either, and at most 4.3 s.

**Cost.** Up to 8 MB of account lists on a node that serves statements.

**Test.** `TestFollowersOfIdleAccountsShareTheScanOfABlock` and `TestLaggingFollowersOfIdleAccountsShareTheScans`.
